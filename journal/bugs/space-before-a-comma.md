# A space before a comma gave a command more to act on

Date: 2027-01-09. Found by an independent test of the fixes to commands (AC5).

- **How it showed.** `member remove F --store A , B , C` removed `B` and `C` too.
- **Cause.** The check of cut lists looked only for a comma at the end of the flag's value.
- **Fix.** An argument that begins with a comma counts as well.
- **Cost.** Beside a flag that takes a list, arguments cannot be written that way either.
- **Test.** `TestSpacesInAFlagsListGiveACommandNoMoreToActOn`.
