# `Dial` failed with exactly two descriptors free

Date: 2027-01-10. Found among [the leads of the last tests](../decisions/leads-after-version-6.md).

- **How it showed.** A client opened with one descriptor free, and with three, but not with two.
- **Cause.** The socket and its own poller took both, and to detach the socket takes a third for a moment. Only a failure to
  make the poller fell back on Go's.
- **Fix.** The socket stays in Go's poller if that third cannot be had.
- **Cost.** A few system calls for each socket that is opened.
- **Test.** `TestPolledSocketOpensHoweverFewDescriptorsAreFree`.
