# A member that cannot save grants to servers that register later

Date: 2027-01-08. A member that cannot save applies nothing, so it knew no server that registered afterwards, and counted
as dead for it. To catch up it withdrew from Raft and became provisional, which had four known issues of its own, D33 to
D36. It now [grants to such a server at once](../../internal/core/store/grant/later.go), and stays proven. Three of the
issues go, and D35 is left only for a member that starts, or meets a restart of the store.

## Choices

- **No new field.** The first design had each renewal name its registration. The renewal's view does as well: a server
  asks for rounds only while its view has it, so a catalog that is earlier and lacks the server predates the registration.
- **The view is compared with the last applied entry,** and not with the last change to the view. A store that has gone
  back passes a lost registration with entries that only raise ceilings, and would have granted to that server for good.
- **Some member must have saved that far,** in the same era, and the server must know the latest members. So a store that
  has gone back as a whole grants no more than it did, and a second store's servers get nothing.
- **The link is kept.** A member forgets an unknown server after 10 s of silence. [The model](../../spec/later.pml) shows
  that a clone would then repeat a value. So such records stay until the catalog catches up. The limit of 256 for one
  address holds, and the member does not answer a server that has registered more often than that.
- **Provisional members fetch the log, as before.** They may have granted to a server before they started, so their
  grants could not count at once anyway.

## A wrong guess

The withdrawal was to be deleted. Without it `TestOneFullDiskAndOneDeathStopNoServiceAfterServersRegisterAnew` failed: a
member that cannot save a restart never enters the new era, and must become provisional to grant in it. So it stays for
that case, where it costs no grants, and for clusters below version 3.
