# A restore did not look at a site that its backup had forgotten

Date: 2027-01-09. Found by an independent test of the operator's tools (CB2).

- **How it showed.** A cluster failed over to another site and back, each time with `tso member forget-replaced`. It was
  lost again, and both sites restored its backup. Both served, though a receipt named the other site's addresses.
- **Cause.** The receipt of an ancestor was skipped, as if the backup had to list that cluster's members.
- **Fix.** Every related receipt's addresses join the list. The command asks at all of them, however many there are.
- **Cost.** After a later restore, forgotten addresses are called again, until the next `tso member forget-replaced`.
- **Test.** `TestRestoreReplacesAClusterAtTheAddressesOfAForgottenAncestor`.
