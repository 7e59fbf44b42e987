# A server's routes could hang or fill a client

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, two replies hung another server, and a Go client, for good. Reading the
  code then showed that a thief could also make a client keep any number of addresses.
- **Cause.** Only the datagram's format limited a route to three servers, and learning a route takes the square of its
  length, under the lock. Nothing limited the addresses that routes named.
- **Fix.** The client's core drops a reply whose route is too long. It keeps at most 1,024 addresses that the store has
  not named, and beyond that asks the store for new routes. A server's reply on a stream may have 4 KiB.
- **Cost.** In a fleet of over 1,024 servers, a new client may ask the store for some routes that a server would have
  given.
- **Test.** `TestRepliesOfAServerCannotHangAnotherServer`, `TestRepliesOnAStreamCannotHangAGoClient`,
  `TestRouteOfMoreServersThanAGroupHasIsIgnored` and `TestThiefCannotFillAClientWithAddresses`.
- **Attacked.** An independent check read the fix, and found no way round it.
