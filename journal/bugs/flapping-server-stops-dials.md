# One server that kept failing and returning stopped a client from dialling another

Date: 2027-01-06. Found by a sweep of the simulator: seeds 512021502549142, at 31468175; 619450359609624, at db6bd437;
and 457363310752089, at cef711dc.

- **How it showed.** A client could reach a group's only healthy server by TCP, and not by UDP. Another server kept
  failing and returning. The client never dialled the healthy one, and its calls missed the 10 s.
- **Cause.** When a silent process answers a datagram after all, the client takes the silence of others for an outage or
  an overload that is ending. For the next 3 s it then dials only if it has not done so for 5 s, to spare the cluster
  handshakes. Each return of the failing server began those 3 s anew, and the one or two dials went to other processes.
- **Fix.** Once such returns have gone on for 3 s, they no longer excuse a server on the tenant's route that has missed
  six datagrams, over 3 s. See `staysSilent` in `core/client/streams.go`.
- **What failed.** A first try waited for 5 s of silence, and began its count anew after 3 s without a return. That left
  the third seed late. It now waits 8.6 s, of which a restart of the store takes 3.4 s.
- **Cost.** While processes keep returning, a client with a late tenant dials its silent servers as often as at other
  times, which falls to once in 3 s for each. It still dials no server in an overload.
- **Test.** `TestClientDialsItsPrimaryThoughAnotherServerKeepsFailingAndReturning`.
- **Members too.** At first the store's members were spared as before, so a client that needed one over TCP could be
  late, as in seed 887352383449334, at 09a879e8. The same rule now holds for them while the store is failing, when
  there is no server to dial. Such a client dials each silent member up to once in 3 s. That has not been measured with
  a crowd of real clients under TLS. Test: `TestClientDialsAMemberThoughAServerKeepsFailingAndReturning`.
