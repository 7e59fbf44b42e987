# A client kept a goroutine for every server that it had ever asked on a stream

Date: 2027-01-09. Found by an independent soak test, and by a review (V9).

- **How it showed.** After 190 servers had come and gone, an agent's goroutines had grown from 25 to 141.
- **Cause.** The pool of streams never removed an address's link.
- **Fix.** A link that has had no connection for the idle limit is removed.
- **Cost.** None that is known.
- **Test.** `TestAddressThatIsNoLongerUsedLeavesNothingBehind`.
