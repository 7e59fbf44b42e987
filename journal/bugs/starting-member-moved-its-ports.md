# A member that was starting moved all its grants to a spare port

Date: 2027-01-10. Found by a profile of the store, in the search for the CPU that it had spent since bdc97298.

- **How it showed.** On loopback, with nothing lost, half of the store's grants left by `sendto` from a spare port, and
  Go's poller took 12% of its CPU. A trace showed every flow of a member moving 1 s after the cluster's start.
- **Cause.** A member that may not grant yet answers no renewal. Each server then says four times a second, on its link,
  that it hears nothing. [The rule for source ports](../decisions/source-ports.md) took each such notice for a lost
  datagram, though the member had sent none. Nothing moves a flow back while it works. The rule is older than
  bdc97298. A bisection found that the benchmark's start has set it off since 22e1b305, which spaces out a new server's
  questions to the store.
- **Fix.** A notice counts as a loss only if a datagram has been sent to that peer since the last notice
  (`core/fallback`). A spare port is also [cheaper now](../decisions/needless-wake-ups.md), for the flows that need one.
- **Cost.** None known. If only one direction is blocked, only its sender moves.
- **Tests.** `TestMemberThatAnswersNobodyForATimeKeepsItsPort` fails without the fix.
  `TestSenderWhoseDatagramsAreLostTriesAnotherPort` holds the other side.
