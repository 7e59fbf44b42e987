# Brief stalls hid that a primary could not raise its ceilings

Date: 2027-01-09. Found by a sweep of the simulator, in seed 8100015972 at 2732d27b.

- **How it showed.** Under `--lease 3s`, a primary's proposals were lost, and it stalled every two seconds. Its group reached
  its ceiling, and was not served for over 10 s. All that time the server said that it was ready, so it was not replaced.
- **Cause.** A server is unready once a raise has gone unanswered for 3 s, while the store has a leader. After each stall it
  had heard no member lately, took that for a store without a leader, and began to count again.
- **Fix.** While it hears no majority, it only suspends the count.
- **Cost.** None is known. The time without a leader in reach still does not count.
- **Test.** `TestPrimaryThatCannotRaiseIsReplacedThoughItKeepsStalling`. It was not tried on real processes.
