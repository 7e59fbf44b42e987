# A stall spoiled the election for which a failover waited

Date: 2027-01-10. While a failover waits, members campaign after 40 ms or at once, in turns of a few milliseconds. But after a failed
election they wait for 200 ms. Two things made one fail.

**The old leader woke between the pre-vote and the vote.** It showed in one seed of 48 of `TestServerThatDiesUnderASickLeaderCostsLittle`,
as a wait of 308 ms. The voters heard their leader again, so Raft ignored the candidate, whose term then deposed that leader. A member
now forgets its leader when a real candidate of a later term asks. That seed has 101 ms.
Test: `TestLeaderThatWakesBetweenThePreVoteAndTheVoteSpoilsNoElection`.

**Two pre-votes overlapped, and both won.** A lost zone leaves a bare majority, which then splits its vote. On many machines whose members
lost up to half of their CPU, a new leader took 319 ms; that run was not traced. In the simulator, such members gave these times:

| rule | runs | elections over 200 ms |
|---|---|---|
| before | 60 | 6, of 246 to 274 ms |
| a second try after 40 ms, and not 200 | 200 | 4, of about 540 ms, since that one split too |
| **a member that grants a rival's pre-vote withdraws its own** | 200 | none; the longest took 111 ms |

Members withdraw only in the first 200 ms without a leader. Where every round trip outlasts a turn, each would otherwise withdraw for the
next, for ever. Both rules only drop a message or forget a leader, as a lossy network can, so Raft's safety does not depend on them.
Test: `TestBareMajorityThatKeepsStallingReplacesAKilledLeaderQuickly`.
