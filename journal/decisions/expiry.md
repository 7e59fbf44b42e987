# A deleted tenant's offset never expires

Date: 2027-01-08

- **Problem.** A deleted tenant keeps one of the 100,000 places for advanced tenants. [An expiry](churn.md) freed the
  place once real time had passed the tenant's last timestamp. But two restores in turn could then send the tenant back.
- **Choice.** Take the expiry out. No entry lowers an offset, as in release 0.1.0, and the command that finds no room is
  refused with its cause.
- **Deciding figure.** With the expiry, a tenant that was an hour ahead went back by about an hour in three of four
  stories. Two of the three have no restore, so nothing that a restore checks could have stopped them.

---

The stories are in `TestADeletedTenantContinuesInOrderThoughItsOffsetsRoomIsWanted`. To watch them fail, apply
[the expiry](../../experiments/expiry/expiry.patch).

| story | goes back by, s |
|---|---|
| A backup from before the expiry is restored, and serves the tenant. Then one from after it is restored. | 3,597 |
| A deposed leader alone saves the expiry. Its successor creates the tenant again. Several old disks then restart from the first log. | 3,597 |
| A restart loses the expiry, and the tenant is created again. Several old disks then bring the expiry back. | 3,599 |
| The clocks were ahead at the expiry, and are put right. The printed bound is checked too. | 0 |

The cause is one. The horizon lets a log start above another that it knows nothing of, but only in group values. For
offsets, the store relies on each rise being announced first. After an expiry, creating the tenant in a log that still
has its offset is a rise, as seen from the log that dropped it. Nothing announces that, and no member logs it.

**The wrong guess** was that the first model proved the expiry. It had one restore, and its restarts could lose an
expiry but never find one. `spec/offsets.pml` now has both, and the most careful expiry fails each: drop
`outlasts_backups` or `outlasts_logs`. The first counterexample needs a fourth tick, which takes the search from 4.8 to
11.9 million states. With three ticks it passed.

## Options

None of these was built.

- **The backup lists the expired offsets.** That list is the table again, with no limit.
- **The backup holds the greatest expired offset, and a restore gives it to every tenant.** One import would then put
  every tenant ahead for good, after any restore. It does nothing for the restarts.
- **A receipt, or a flag that vouches that no earlier backup was restored.** A receipt is seen only from its own directory,
  and every later restore would need the flag. Neither does anything for the restarts.
- **Creating a tenant with a kept offset is announced, as an advance is.** That should mend the restarts. But the operator
  would have to give `--advanced-to` for a plain creation, in a cluster that the backup knows nothing of.
- **Keep deleted tenants' offsets for ever, in a packed table under a limit of its own.** Nothing is lowered, so this is
  the one to build if the limit is met in practice. Servers would not need the table, but backups would, in parts.
  It has since [been built](archived-offsets.md).
