# The catalog drives transfers itself

Date: 2027-01-04

- **Problem.** Moving tenants takes three steps: tell their group to stop (seal), learn that it has (fence), and
  reassign them (carry). The steps must finish or undo themselves whoever dies.
- **Choice.** No process coordinates them. The store's replicated state machine takes every step that it can, after
  every log entry.
- **Deciding figure.** None; reasoned. [transfer-figures.md](transfer-figures.md) has the later measurements.
- **Superseded in part.** The graves of deleted tenants [are gone](offsets.md). A command that meets an unfinished
  transfer now [waits for it](commands.md#order). A transfer carries [a closing ceiling](closing-ceilings.md).

---

1. **A driver in the leader** proposes each step. Every step is then a proposal that can be late, repeated or
   overtaken, and must be checked again when applied; and a new leader must work out where the last one was.
2. **The state machine takes every step that it can, after every entry.** The only thing it needs from outside
   is a fact: "this primary has seen revision R", or "this primary is revoked".

We chose 2. A transfer is two entries, any number of transfers share them, and there is nothing to resume.

**A target may be in many transfers.** The plan allowed a group one transfer at a time, as source or target.
But a carry only lifts the target, and lifts commute; only a source needs to be alone. So 500 merges into one
group all seal at once, instead of taking 500 turns.

**Operations describe a state.** One function, `Plan`, returns the transfers that an operation still needs. It
validates a command, prints a dry run, makes a repeat a no-op, and re-aims a queued transfer whose tenants an
earlier one has moved.

**How much room a carry gives.** A group that is ahead of real time gets floor + reserve, so each move between
two such groups adds a reserve to their lead. With our first guess of 100 ms, 200 moves a second back and forth
would run time 20 times too fast. The least reserve is 8 ms (two million values), and an allocator asks for
more in proportion to what it has lately issued.

**Deleted tenants.** Keeping each one's ceiling for ever is unbounded. One watermark for all would let a tenant
that was advanced by a year drag every new tenant along. We keep a grave until real time has passed it, and
then fold it into the watermark, where it can no longer move anything.
