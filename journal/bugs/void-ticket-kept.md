# A client kept a void ticket after UDP had been blocked

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Under TLS, UDP was blocked for 42 s and healed. Then the store restarted, and TCP was blocked. Go
  clients waited up to 32 s to hear that a tenant was unknown.
- **Cause.** A restart of the store voids the tickets that datagrams carry. A client replaces its ticket when the store
  is silent, but each time that this is in vain it waits twice as long. That wait outlasted the block.
- **Fix.** Once a member has answered under a ticket, the wait is 4 s at most. It is not capped always, since thousands
  of clients without UDP would then make a handshake every 4 s. So the wait can still be long if the block on UDP ends
  just as the store restarts and TCP is blocked.
- **Cost.** A client whose store answers only now and then can fetch a ticket every 4 s.
- **Test.** `TestTicketThatHasWorkedIsSoonDoubtedThoughEarlierOnesWereUseless`.
- **Open.** The fix helps only a client that asks a member between the faults. With 2 s between them, the tester's case
  still had a wait of 25 s. `TestTicketIsSoonDoubtedThoughNoneHasWorkedSinceUDPWasBlocked` is expected to fail.
