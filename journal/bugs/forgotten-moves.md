# Restores of cells that had forgotten a move lost the tenant's offset

Date: 2027-01-10.

- **How it showed.** An advanced tenant went back by an hour in [two cases](../decisions/cells-check.md). Both cells were restored from
  before its move, and only the destination's restore was told of its advance there. Or the source was retired, the destination was
  restored from before the arrival, and the tenant was created again.
- **Cause.** Only the record of a move carried an offset between cells. Where no cell had that record, nothing did.
- **Fix, for two restores.** A backup records each other cell's generation. A cell that has been restored since then may have forgotten
  a move, so it answers the restored cell's questions with all its offsets too, and the asker takes them over before it serves. A cell that
  has forgotten nothing gives none, so one restore sets no tenant ahead.
- **Fix, for a retired source.** `tso tenant transfer` notes the offsets that it sends, on the operator's machine, and `tso cell remove`
  notes all that the remaining cell has. Once the link's own note is gone, a restore is held to them as to a receipt. Until then it asks the
  source, and `tso cell remove --force` is refused if the restore falls short of the note. The destination's servers' files already
  refused such a restore, which was run once to be sure. With no note, the refusal without `--force` says what the operator vouches for.
- **Cost.** After two restores, a bare `--advanced-to` of one sets the other's tenants ahead too, and an advanced tenant sets its namesake
  ahead. Neither cell can tell which tenants it has had. A removal reads a backup, and a transfer lists the groups if any tenant is advanced.
- **Not chosen.** To send only what a restore was told needs a table that every later backup keeps. To refuse every creation without
  `--above`, once a cell is given up, would never end. To hold every restore to the notes refuses those that the source can answer.
- **Left,** under R9: the source is gone, no server's file and no note is left, and the operator gives `--force`. Package `admin` keeps no
  notes. A tenant that was created after a backup, and is created again in another cell, is not covered by a bare `--advanced-to`.
- **Tests.** [inherits.pml](../../spec/inherits.pml) has 1,046,102 states, and needs both its rules. `offsets_test.go` in
  `internal/core/cells` has the first case and the marked test, `test/cells/restores_test.go` has both on real processes, and two bugs are planted.
