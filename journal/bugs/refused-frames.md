# One malformed frame hid a client's calls from the limit on memory

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** In an independent check, two connections of one tenant's client took 516 MiB of a server with
  `--client-memory 32`.
- **Cause.** A connection [counts its calls by their frames](client-memory.md). gRPC answers a frame with a
  malformed header by resetting its stream, and then forgets it. The count did not. After such a frame on the highest
  stream, no later call counted as new. After one on a call's own stream, the reset counted as that call's end.
- **Fix.** Headers on any stream that is not open count as a new call, and a reset for a protocol error refunds nothing.
  The attacks now take under 10 MiB.
- **Cost.** A peer that breaks the protocol stays charged for that stream until it resets the stream or hangs up.
- **Test.** `TestMalformedFramesHideNoCallFromTheClientMemory`.
- **Attacked.** An independent check made such a reset refund its call again, and the test failed. It read how gRPC
  treats each kind of frame, and found no other reset that can come before a stream's call.
