# A running client follows a server to a second store (open)

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Every member was replaced. The first four then came back from snapshots, with a server that an
  agent had used. After the real store had been silent for 6 s, the agent served timestamps from an hour back, and went
  on after the silence.
- **Cause.** A client whose store is silent asks the servers that it knows, and orders what they say by position. A
  second store has restarted, so its position is the later one.
- **Left to try.** Members tell two stores apart by their histories of settled changes. A client could remember the last
  settled change that it has heard of, and take nothing from a process that lacks it.
- **Test.** `TestRunningClientDoesNotFollowAServerToASecondStore` is expected to fail.
