# Whose clock to believe when a member is missing

Date: 2027-01-04

- **Problem.** With one of three store members down, the other two cannot tell whose clock is wrong. A restart that
  believed the slow one sent timestamps back ten minutes.
- **Choice.** The servers' clocks break the tie. No tenant is served without a server, so waiting for one costs nothing.
- **Deciding figure.** None; reasoned.
- **Superseded in part.** One server no longer decides. [Most must agree](shared-clocks.md), or else a restart waits.
- **Superseded in part.** Only an odd store with `--trust-clocks` still
  [waits for its clocks](../bugs/restart-waited-for-clocks.md).

---

The store's time was what a majority of its clocks had reached. With one of three members down, that is the slower of two
clocks. A review reverted one virtual machine, disk and clock together, and restarted the store: timestamps went back ten minutes. Our
simulator never drew that, because we had listed "a clock is set back" as a third fault, and it comes free with the second.

Two members cannot tell a slow clock from a fast one. The disks do not help: a member that has been down for ten minutes, beside a reverted
one, looks exactly like a member whose clock is ten minutes fast.

**Options** (reasoned).

1. Take the faster clock. Safe, but one clock that is a day fast then drags every tenant a day ahead, for good.
2. Wait for the third member. Safe, but every tenant waits, though a majority and a server are up.
3. Ask the servers. No tenant is served without one, so waiting for one costs nothing.

We chose 3, in `internal/core/store/time.go`. The two mistakes are not equally bad, so there are two times. Ordinary entries take the earliest that the time
can be, and a restart or a restore takes the latest. Nothing is sent while the members' clocks agree. [Which servers count](shared-clocks.md) was decided later.

We first meant to put the server's clock in each renewal. But a renewal can arrive late, which reads as a slow clock, and slow is the unsafe
direction. So a member asks, and counts only an answer to a recent question of its own.

**The second finding** was that a slow clock, put right at a reboot, left every tenant 64 s ahead, and a later restore 38 s too low. The horizon
had counted the correction as time passing. It no longer takes any step of the wall clock for elapsed time ([offsets.md](offsets.md#the-horizon-needs-no-steps)).

**Checks.** The simulator now sets one machine's clock wrong either way, in runs that lose entries too, and reverts a disk and a clock together.
Its judge allowed a drag of 10 minutes, and any drag once most clocks had been wrong. It now allows 7.5 s, plus what two clocks have been ahead.
It catches a restart that takes the slower clock, and one that takes the faster.
