# A client that knew only dead members refused every value

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** Under TLS, a Go client was given one member's address, and that member died. After 7 s the client
  returned nothing, though the other members and the servers were well.
- **Cause.** [Revocation checks](revoked-server.md) need a member. A client asked for the members' addresses only
  after they had changed, and ignored the answer if they never had.
- **Fix.** When a call gives up waiting for a check, the client asks its last server and one other for the members, at
  most once a second. It tries those that they name, which must still prove that they are members. It keeps those that a
  member then names, beside the configured ones.
- **Cost.** Such a client waits about 2 s once, and on streams 1 s more for each silent member that it tries. While no
  member answers checks, a client that servers answer sends them up to two more requests a second.
- **Test.** `TestClientThatKnowsOnlyADeadMemberFindsAnotherToCheckWith`.
- **A thief's list** (J33), found by reading. A thief that is the last server to have answered is asked each time. By
  answering last, it displaced every honest server's list. The client now keeps the lists of the last two servers, which
  is three more addresses to try: `TestThiefsListOfMembersDisplacesNoHonestServers`.
- **Late without UDP** (CC4), found by an independent test. That search began only once the check had lapsed, and two
  clients of 100 then took up to 16 s. Checks now go to all the members that the ticket names, if the client's list is a
  part of those: `TestChecksGoToEveryMemberOfATicketThatCompletesAPartialList`. The longest wait of 150 clients was then
  4.2 s. A client with `WithStreamsOnly` has no ticket, and gains nothing.
  That test covers only the choice of the list, and passes though no check uses it.
  `TestChecksReachTheTicketsOtherMembersWithoutAServersHelp` fails without the fix.
