# A change of one cell's members made the other drop the addresses that it was given

Date: 2027-01-10.

- **Found by** the second test of the operator's tools.
- **How it showed.** The members advertised names that only their own site resolves. After one was replaced, every create in the other cell failed.
- **Cause.** The advertised list replaced the operator's.
- **Fix.** While the cell is silent at one list, the leader tries the other addresses that it has had. To call both at once could mix two clusters.
- **Cost.** A new leader, or a further change, takes one failed call to find that out.
- **Test.** `TestCellIsCalledAtTheGivenAddressesAfterItsMembersChange`.
