# One stuck link kept a restarted member from rejoining

Date: 2027-01-09. Found by an independent test of the fix for thin links (YO1). No release had the bug.

- **How it showed.** A member restarted while one other member's large TCP packets to it vanished. It stayed out for 7 to
  over 22 s. When the servers then lost that other member, nobody was served, though a majority had perfect links.
- **Cause.** No member sent its log while another said that it was sending one. A member says so whenever its link holds
  much, whether or not the bytes move.
- **Fix.** That rule is undone. The joining member gets a log from each in turn, until it sees one begin to arrive.
- **Cost.** A log that is relayed or slow to begin can again [share a thin link](copies-on-a-thin-link.md) with a second copy.
- **Test.** `TestMemberRejoinsThoughOneLinkToItIsStuck`.
