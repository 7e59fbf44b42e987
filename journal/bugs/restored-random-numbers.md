# A restored machine drew the same random numbers again

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** By reasoning, and then in a test of the client's core. If the hypervisor does not announce a
  restore, the kernel's generator repeats itself. A client then takes a recorded reply, and two copies of a server draw
  the same links. This had been listed as something that no design can fix.
- **Cause.** Every number came from the kernel, whose state is in the snapshot. A processor's own generator is not.
- **Fix.** On x86-64, package `entropy` mixes `RDRAND` into every request ID, incarnation and nonce of the protocol.
- **Cost.** One instruction for each number.
- **What stays.** Other processors, and the nonces of encryption, still rely on the kernel. Some arm64 processors have
  `RNDR`, which could be used in the same way; there was no such machine to test it on.
  `TestClientRestoredWithoutNewRandomNumbersTakesNoRecordedReply` is still expected to fail.
- **Test.** `TestNumbersDifferThoughTheKernelRepeatsItself`. No real machine was restored.

**Later, 2027-01-08.** Nonces and other processors are now covered, and the marked test passes:
see [safer-defaults.md](../decisions/safer-defaults.md).
