# Tests that invented a failure, or hid one

Date: 2027-01-05. Found by the review of e69f4ed.

None of these is a bug of the oracle. Each made CI say something untrue.

| how it showed | cause | fix |
|---|---|---|
| Seed 77310016001786 reported a "needless suspension" | Two attempts at one advance were both confirmed, and the judge took the second for another advance's confirmation | The judge counts a command once: `TestJudgeCountsAnAdvanceOnceThoughTwoAttemptsAreConfirmed` |
| `TestCrowdOfServersThatLoseTheirLeases…` failed under 21 of 400 seeds | It cut off a server that still lacked the last delta, and a server with a stuck view is rightly replaced | It waits for the views first. Its faults and limits are the same |
| The search for planted bugs passed though a seed broke a promise with nothing planted | It only printed a warning | It fails |
| Three stories passed though the entry that they are about was never written (an independent tester found this) | A leader that is cut off cannot reserve a place in the log | Reservations get through, and each story checks its premise |
| Four planted bugs had been widened, removed, or were no longer caught (the same tester) | Their stories were of a store that trusts its clocks, where the eras' names are a second guard | The stories also run in an even store, and each bug is one edit again |
| The search for planted bugs missed four more | Two stories caught theirs only under some timings. In one, a dead member's last heartbeat still counted. And one bug did not reach the new place that counts members, the reservations | Two run under several seeds, one also waits, and the bug reaches that place |
| `TestCommandThatADeposedLeaderTook…` waited for ever until its cut-off leader had saved a command | That leader could reserve no place either | The leader saves the command while the others' disks hang, and is cut off afterwards. The test catches the same planted bug |
| Seed 660 reported no service from an empty disk and two running members of four | One of the two had been falsely declared destroyed, and lacked a settled change. Such a disk [counts as an old one](../../docs/guarantees.md#when-the-stores-members-change), and the other cannot tell its process from a second store's. The judge took it for proven | The judge has the members' rule for a half, in both directions: it also counts one that was proven and has withdrawn |
| The check of planted bugs timed out on a busy machine, with no bug planted | Some hundred scenarios shared the 3 minutes that one bug's tests get | That run gets 15 s for each test. No scenario's own limit has changed |
| CI passed on a machine that lacked a tool, or network namespaces | Those tests skipped | They fail in CI: see `internal/lab/lacking` |

- **Attacked.** An independent check found that the mark of a known bug hid a crash or a wrong answer that the same test
  also reported. It no longer does: `TestExpectedDelayHidesNoCrashAndNoWrongAnswer`. And with four members,
  `TestNothingIsAcknowledgedWhileMostDisksHang` needed two early acknowledgements to fail. It needs one again.
