# Three pieces of advice could not, or must not, be followed

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A create that was forced past a cell of 0.4.0 asked for `--above`, and with one two days ahead asked for `--force` alone. A restored
  cell that served nothing asked for a value from `tso get`. The runbook had an operator advance a tenant to a thief's value.
- **Cause.** Each was written for the usual case, before the rule that contradicts it.
- **Fix.** Both refusals print the present time to give, and the first says to advance the tenants before their first use. The runbook leaves out a
  thief's value.
- **Test.** None of the wording. The first was followed by hand, with real processes.
