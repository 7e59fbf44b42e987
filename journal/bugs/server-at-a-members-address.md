# A server at a member's address trapped a Go client

Date: 2027-01-09. Found by an independent test of the clients (NL4).

- **How it showed.** Without TLS, a replaced member's address passed to a timestamp server. A quarter of new clients got
  nothing for 11 s, though three of their four addresses were healthy members. Calls for bounds fared the same.
- **Cause.** A server that lacks a tenant redirects with no route, which means "ask the store". The client took that for
  a useful answer of the store, and kept to the address.
- **Fix.** No member answers so. The client ignores the reply, and asks the next address.
- **Cost.** None that is known.
- **Test.** `TestServerAtAMembersAddressIsPassedOver`.
