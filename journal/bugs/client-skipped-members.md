# A client asked only every other member

Date: 2027-01-06. Found by a sweep of the simulator's seeds.

- **How it showed.** A client knew two addresses of the store. It asked a removed member for over 10 s, and never the
  other, which could have answered.
- **Cause.** The removed member refused each call with a new tag of the membership, so the client also asked it what
  had changed, and was refused again. That refusal moved the client on to the next address, and so did the call's
  timeout. Two steps at a time reach only half of an even number of addresses.
- **Fix.** The second refusal moves the client on only if no call is in flight (`learnStore` in `core/client/locate.go`).
- **Cost.** None known.
- **Test.** `TestClientAsksEveryMemberThoughRemovedOnesRefuse`.
