# A server never caught up with a stream of large deltas

Date: 2027-01-10. Found by seed 21 of `TestPromisesHoldThoughEveryLogAndDeltaIsLarge`, once other changes had shifted it.

- **How it showed.** With no fault, two servers' views fell seconds behind, and a change of members waited for them for
  over 10 s. That test treats every delta as large. It was not seen on real processes, where that takes 512 KiB.
- **Cause.** Each large delta goes in a message by itself, and the simulator delays each at random. A server drops a
  delta that comes out of order, so each repeat of the whole backlog gained only a few, while commands added more.
- **Fix.** If two or more large deltas that a server lacks outweigh the whole view, it is sent that instead. To keep the
  simulator's messages in order would have hidden it, but the protocol allows any order.
- **Cost.** A member may encode a whole view where it would have sent more bytes of deltas. Small deltas go as before.
- **Test.** That one. 300 seeds pass under its limits.
