# `tso status` advised a restore on a newcomer's word

Found by the test by the manual (AD9), in 0.4.0.

**How it showed.** With a newcomer in `--store` that was not added yet, 27 of 30 statuses said that a healthy store had no
leader and no tenants, and advised a restore.

**Cause.** The members refuse a list with an address that they have not had, until the caller names their cluster. The caller
does so after 1 s, which is also how long it waits for a leader. It then took the first answer, and only the newcomer gave one.
The newcomer saw members that remember more than its disk, and reported that as a store that had lost its data.

**Fix.** The wait for the leader goes on while a cluster has answered and the choice is still open. A longer timeout would have
left the two timers racing. Besides, a process that is not a member reports that as its only problem, on its page too.

**Cost.** Such a status takes a little over 1 s. One whose addresses fit no cluster waits 2 s for the choice.

**Tests.** `TestStatusWaitsForTheClusterBesideANewcomer` and `TestNewcomerDoesNotSpeakForTheStore`.
