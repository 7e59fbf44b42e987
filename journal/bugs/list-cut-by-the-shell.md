# A space in `--store` removed healthy members

Date: 2027-01-09. Found by an independent test of the operator's tools (TO2).

- **How it showed.** `tso member remove F --store A, B, C` removed B and C too.
- **Cause.** The shell made them arguments, and a flag's list may end in a comma.
- **Fix.** A command that has arguments refuses a flag's list that ends in a comma. A list with spaces and no commas
  cannot be told from arguments that are meant.
- **The same for a number** (NO6). `tenant create 42 --above 471 723 ...` made six tenants above 471. That is refused too:
  `TestSpacesInATimestampMakeNoTenants`.
- **Cost.** A script that writes such a comma must drop it. A variable may keep it.
- **Test.** `TestSpacesInAFlagsListGiveACommandNoMoreToActOn`.
