# `tso tenant create --above` said falsely that a tenant had not passed a value

Date: 2027-01-09. Found by an independent check of the promises (DD2).

- **How it showed.** On a quiet cluster, the command refused a value that the tenant had just received.
- **Cause.** The leader compared the value with the time of the log's last entry, which can be a second old.
- **Fix.** It uses the store's present time too. The check is no rule of the log, so it needs no gate.
- **Not taken.** To have the command wait until the log's time has passed the value. It would then also accept a value
  that is a second ahead.
- **What is left.** While a group is ahead of real time, the store learns within about a second what it has passed.
  Until then the command is still refused, and changes nothing.
- **Cost.** None.
- **Test.** `TestCreateAboveTakesAValueThatItsTenantHasJustPassed`.
