# Commands take effect in order, and each entry does bounded work

## Order

**Problem.** A command was planned against the catalog as it stood, ignoring transfers under way. A review let `tenant delete 1` time out behind a
stalled primary, and then ran `tenant create 1`. That found nothing to do and was confirmed; then the delete finished. A second copy of a queued
command could do the same.

**Options** (reasoned).

1. One queue, strictly in order. A move that waits 30 s for its target would hold up every other command, and a standby's claim too.
2. A later command cancels the earlier. Each pair of kinds needs a rule, and a sealed transfer needs undoing.
3. Queue the later command in the catalog, and plan it at its turn. The catalog then holds waiting commands of any size.
4. Answer "busy" while an unfinished transfer names the same tenants, groups or server. The leader's shell repeats the command.

We chose 4. A command that times out while it is busy has left nothing behind. The same answer serves a full queue, an advance that
waits for the members, and a drain that needs several rounds. And since nobody else can name a queued transfer's tenants, it can no longer be
split up while it waits, which removed most of the replanning.

**A relative.** A deposed leader handed out a backup that lacked a confirmed advance, and a restore went back 48 hours. A backup now waits for
Raft's ReadIndex. So do a dry run and the leader's status, which were stale in the same way. Every refusal of a real command now comes through the log.

## Bounds

**Problem.** One delete of 100,000 tenants stalled all others for 49 s. Tombstones were the worst of it, and [are gone](offsets.md). Reading the
rest for the same fault, we found more: one entry could seal and carry any number of transfers; a merge moves a group of any size in one entry;
splits that ran side by side could pass the limit on groups, after which a backup was refused; and a catalog at its limits did not fit in a message.

**Options** (reasoned). A command could keep a cursor in the catalog and go on for many entries, which allows any size but makes the queue a scheduler.
Or the shell could send it in parts, but then it is no longer refused or started whole. We chose plain limits (`internal/catalog/limits.go`):
a command changes 4,096 groups at most, and a group has 250,000 tenants at most. Within a command, only a fixed amount of work is sealed at once.

`--lease` allowed 5 s, which was never simulated, and missed the 10 s in 12 of a review's 2,000 seeds. Its limit is now 3 s, and seeds draw every length up to that.
