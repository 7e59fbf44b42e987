# The refusal of a repeated datagram overtook a limited tenant's values

Date: 2027-01-09. Found by an independent test of the clients (DB4).

- **How it showed.** The network delivered each datagram twice. A tenant that took a fifth of its `--values`, in calls of
  two seconds' worth, went unserved for 18 to 32 s.
- **Cause.** The first copy put the tenant in debt, and waited for its round. The second was refused at once. The client
  took that for the answer, and dropped the values that followed.
- **Fix.** The primary remembers the request that it charged last. A duplicate of it waits for the same round, and is
  refused only then. That helps clients of every release.
- **What is left.** If the network reorders the two replies too, the values are lost as in L49.
- **Cost.** A limited tenant's request takes one more lookup. It was not timed.
- **Test.** `TestRefusalOfARepeatedDatagramDoesNotOvertakeItsValues`.
