# A create advanced a tenant without saying so

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** A forced create beside a silent cell put a new tenant an hour ahead. A restore from an earlier
  backup with `--advanced-to none` then sent it back (VC1).
- **Cause.** The answer to a create did not name that advance, so the operator could not declare it, and the machine
  kept no note.
- **Fix.** The answer names the tenants and the value. The command prints them and asks for a backup, and package
  `admin` leaves the note of any advance.
- **Cost.** Two fields in the answer. **Still open,** as part of R9: a restore on another machine must be told. The note
  is written after the create, so there is none if the answer is lost.
- **Tests.** `TestRestoreIsHeldToAnAdvanceThatACreateMadeByItself`.
