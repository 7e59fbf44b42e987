# A client under TLS that reached the members only at aliases kept stalling

Date: 2027-01-09. Found by an independent test of the clients (CC3).

- **How it showed.** Agents reached each member through NAT, and not at its own address. In a minute, 3 of 12 went over
  10 s without a value.
- **Cause.** A client asked a member to vouch at the address in its certificate. So only new fetches vouched, and those
  are rationed. Release 0.2.0 made do with one member's word.
- **Fix.** It also asks at the address where it got the voucher.
- **Cost.** A client with aliases sends up to two more datagrams in 2 s.
- **Test.** `TestClientsUnderTLSAreServedThoughTheyReachTheMembersOnlyAtAliases`.
