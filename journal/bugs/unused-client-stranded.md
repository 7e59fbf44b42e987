# A Go client that was never called is stranded when every member is replaced

Date: 2027-01-07. Found by an independent tester. [Fixed on 2027-01-09](unserved-client-lost-its-members.md), so its
test is no longer marked.

- **How it shows.** Two clients were dialled, and one made a call. All four members were then replaced at new addresses.
  The first client was served at once, and the other not in the 20 s that the tester watched.
- **Cause.** `Dial` sends nothing, so a client chooses its cluster, and begins to follow its members, only at the first call.
- **Left to try.** It could do both at once. Every client of a fleet would then dial the store as it starts, which bears on
  [the crowd under TLS](crowd-under-tls.md). It has not been tried.
- **Test.** `TestClientThatWasNeverCalledOutlivesEveryMemberThatItWasGiven`, in `test`, runs on request.
