# Quiet clients made an overload, and then fed it

Date: 2027-01-09. Found by an independent test at scale (P160, J18).

- **How it showed.** 14,000 clients offered 26,000 calls a second to 18 servers that shared one core. Service collapsed
  with no fault, and 15 to 21 s after an outage of the store it was at 5,054 a second. The clients sent 79,000 datagrams
  a second.
- **Cause.** A queue of 50 ms made each client spend its eight saved tokens on one call, and a quiet client forgot that
  lesson in 5 s. Once replies took over a second none counted as fresh, so clients took UDP for blocked, and searched
  and dialled. They forgot the overload between two replies. Answers that took over 2 s were thrown away.
- **Fix.** A tenant that hears from nobody tries every 200 ms. False alarms in an overload are remembered for 64
  replies. An overload is remembered for 5 s, and while it explains a wait there is no search and no trial copy. Behind
  a long queue a reply is good for 4 s. The same run then served every call from 7 s after the outage on, and ended at
  26,468 datagrams a second. Each build ran once, before the fix had its last form.
- **Cost.** After an overload, or if a primary and both standbys are silent, a failover can take a client 200 ms longer.
  Within 5 s of an overload, a dead primary must miss three datagrams before a standby is asked.
- **Tests.** `TestSurgeOfQuietClientsAtModerateLoadEndsSoonAfterTheOutage`, which without the fix fails under seed 1 but
  not 3; `TestClientIsServedThoughEachRoundTripTakesOverTwoSeconds`; and `haste_test.go` in `core/client`.
- **Still open.** In the simulator the surge returned under two seeds of six at 50% load, and under most at 60%. That
  build also kept [the standby's turn](overtaken-reply-taken-for-a-queue.md). Without that, it returns at 50% under
  seed 1, which had passed. Standbys claim every group of one backlogged server, which overloads the next. With no
  claims it stayed away. Claims that wait 3 s while the standby meets queues were not enough.
