# A move failed calls of TiKV's client, up to a minute later

Date: 2027-01-09. Found by an independent test of the clients (NL1).

- **How it showed.** A minute after a move, the calls under way failed as cancelled. The documents promise no error.
- **Cause.** At its routine lookup the client is told of the new primary, and cancels its own stream.
- **Fix.** [The wrapper](pd-context-ended.md) repeats such a call once. The bare client still fails it.
- **Attacked.** An independent test saw one call fail with the context's own error, and not gRPC's. Both are repeated now.
- **In CI.** `TestRemovedMemberSendsNoNewClientToADeadMember` once had a call fail as cancelled, most likely for this
  cause. It had used the bare client. Every test in CI that takes timestamps now wraps it, as the documents demand,
  except the one that shows what the bare client does wrong.
- **Cost.** None.
- **Test.** `TestAChangeOfServersFailsNoCall`.
