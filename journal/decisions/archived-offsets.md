# A deleted tenant's offset is archived, and frees its place

Date: 2027-01-08

- **Problem.** A control plane that imported and deleted 100,000 tenants could never import another, since each kept its
  place among the advanced tenants. [Letting the offset expire](expiry.md) sent tenants back.
- **Choice.** The entry that deletes a tenant moves its offset to a packed table, which only members and backups hold.
  The entry that creates it again moves the offset back. No offset is lowered, so the model is as it was.
- **Deciding figure.** An archived offset takes 14 bytes at most, and nothing in a server.

---

The place is free at once. The plan was to wait until real time had passed the tenant's last timestamp, but nothing is
forgotten, so there is nothing to wait for.

## Options

| | |
|---|---|
| Servers hold the archive too. | A tenant that is created again would need no place. But every request would search a second table, and the status would have to list it. Not built. |
| Archive only when a command finds no room. | One entry would then pass over 100,000 records, and the simulator would never reach the code. Not built. |
| Room for 4 million. | The largest snapshot grew from 325 to 381 MB, and the largest backup to 290 MB. Half as many need 28 MiB more of each limit. |

## What it costs

- A plain `tso tenant create` can now be refused, if the tenant was once advanced and 100,000 others are (J41).
  That takes more advanced tenants than 0.1.0 allowed in all, so no sequence of commands that it accepted is refused.
  Keeping the place would bring the old problem back, and spare places would only move the limit. The fix is the first
  option above.
- The archive has a limit too, beyond which a deleted tenant keeps its place as before. No table can do without one.
- The status lists no deleted tenant's offset. `tso bounds` still covers them all.
- A member that takes a snapshot must log the advances that it has missed, those of deleted tenants included. It skips
  the leaves that both archives have, so that the work follows the change.
