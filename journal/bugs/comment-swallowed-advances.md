# A comment swallowed the rest of a list of advances

Date: 2027-01-10. Found by the test of the operator's tools (OT2).

- **How it showed.** `--advanced-to` had the targets from a member's log, each in its quotes and with a comment. The restore covered the
  first, exited 0, and the second tenant went back an hour.
- **Cause.** The pattern for a quoted setting let its comment run over line breaks.
- **Fix.** A comment ends with its line, in every setting, and a lone carriage return ends a line too. `--advanced-to` no longer passes
  through that pattern at all: its own reader takes quotes and comments on each line. It refuses a comment that holds a number of 15 digits,
  since lines that were joined with commas would lose their later targets in the same way.
- **What lost.** To mend only the pattern refuses the list, which is safe. But the manual tells operators to copy these very lines.
- **Cost.** None measured.
- **Tests.** `TestAdvancesAreReadAsPeopleTypeThem` and `TestASettingIsReadAsItWasMeantOrRefused`, with new cases.
