# A forced create, or a lost cell, sent advanced tenants back

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the second tests of the core and of the operator's tools. The adoption by the manual had the lead that `--force` means two things.
- **How it showed.** An ID that a paused cell had deleted was created elsewhere with a truthful `--force`, an hour back. An arrival from a lost cell went back
  though the restore was told its advance, which was older than the backup.
- **Cause.** No other cell knew anything of those advances. And the `--force` that a distant `--above` needs also skipped a silent cell.
- **Fix.** Each header says which IDs its cell has advanced, and how far, and backups keep that. A create uses it for a silent or lost cell. A `--force` that a
  slip needs skips no cell.
- **Cost.** IDs between the first and the last advanced one start ahead too.
- **Tests.** `TestForcedCreationGoesOnAboveThePastInASilentCell`, `TestTenantOfASilentOrLostCellGoesOnAboveItsPast`,
  `TestArrivalFromALostCellKeepsAnAdvanceThatIsOlderThanTheBackup`, `TestForceThatASlipNeedsSkipsNoSilentCell`.
