// Package wire defines the requests of clients and the replies to them, and their encoding as datagrams.
// Any of them may be lost, repeated, reordered, or delivered long after its sender died.
//
// docs/protocol.md specifies what every client needs. This comment specifies the optional parts, which the Go client
// uses.
//
// # Flags
//
// With the flag "acknowledge", a server says "parked" at once if the answer has to wait for more than a round of
// renewals, or if rounds take over half a second, or are late while the client has several calls waiting. The flag
// "unheard" says that the client has had no reply from this server in the last few seconds. A standby takes over no
// group for such a request, since its answers might not get through either. If the tenant has a limit, any server
// refuses it as "path unproved", so that the tenant pays for no lost values. Ask again at once, without the flag.
//
// The flag "held up" says that the request is for a call that has had no answer for over a second. It may then use a
// request that its tenant's limit allowed in the last 10 minutes, and that went unused.
//
// The flag "repeat" says that the client has asked for the first of these values before, and may yet get that answer.
// If the tenant has a limit on values, a server refuses a repeat as "repeated" for up to a second after that client's
// last request, so that the tenant does not pay twice. It goes by the client's tag. Keep waiting, and ask again later.
// If the refusal has the flag "answered", the earlier values have already left. Wait one more timeout for them, and
// then ask once without "repeat". The tenant pays for that request as for any other. Ignore the refusals of earlier
// requests.
//
// The field "calls" says whether the values are for one call or several. A request for several is served only if the
// tenant's limit on values allows it all. Otherwise the refusal may have a "portion": ask at once for as many calls as
// fit that many values, or for one call if none does, and then pause. One call is served whole, and the tenant waits
// until it has paid for it. A "lost call" is one whose earlier values may have been paid for and lost. It is served
// despite that debt, if the tenant has repaid the last such loan. So is a tagged request that does not state its calls.
//
// Values for a request that states its calls come with a "lag" if their ceiling has kept them over 0.5 s behind real
// time. Their reason is then 128 plus n, and the tenant's time will jump by up to 2^n values once the store can save.
//
// The flag "late" says that the first of these values has been awaited for over 100 ms beyond two round trips. It
// changes no answer. The server only records it.
//
// The flag "watch" lets a standby that has a queue keep the request for 300 ms, and neither forward nor acknowledge it.
// It then replies only if the group gets another primary. Set it on the first request to a standby, and count no
// silence.
//
// The flag "impatient" says that for some seconds the tenant's values have come too slowly for some of the client's
// callers. A standby that could answer much sooner than the primary then takes over the group.
//
// # Ousted servers
//
// A server is "ousted" from the dismissal that gives all its groups to others, until it leads a group again. A server's
// answers are followed by the tags of up to 16 such servers, as far as their requests have room to spare. If not all
// fit, each datagram names a random run of them. An address's tag is its CRC-32C, modulo 65,535, plus 1. A tag that a
// working server shares is left out.
//
// The list is only a hint, and a client may ignore it. It may be incomplete, stale or false, and streams do not carry
// it. If it names a tenant's primary, ask a standby first, in the mode "standby".
//
// # Cells and restores
//
// A tenant that has left for another cell is "unknown" with the reason "moved". One that is on its way here is refused
// as "arriving". A member's "wrong cluster" has the reason "other cell" if the request names a cell that its own is
// linked to. Only a request with the flag "knows cells" gets a reply that "has a cell":
//
//	reason     bytes  field
//	moved      8      the founder of the tenant's new cell: the ID of its first cluster
//	                  a byte of length, then that cell's name
//	any other  8      the founder of the member's own cell, if its cluster was restored in place of another
//	           8      when it was restored, as a timestamp
//	           1      how many clusters it is known to have replaced
//
// The last three are the cluster's "descent", which comes with every answer of a member but "moved" and "bounded", and
// needs no room. A cluster that gives none is its own founder. A client may follow a cluster that refuses it as "wrong
// cluster", if that has the same founder as the client's own, was restored later, and has replaced no fewer. A move
// needs the room of its name, less a byte; with less, the reply is a redirect that sets "no room".
//
// # What a fast client does
//
// Package client has the rules for batching and retrying. They use the protocol as follows.
//
//  1. The client starts at any store member, asks in direct mode, and follows routes. It takes a server's route only if
//     that route's (term, revision) is later than its own route's. A member's route always wins.
//  2. It sets "acknowledge", so that a parked request does not hold up later ones. "Parked" is no answer, and the
//     answer may be lost, so it still repeats the request on a timer.
//  3. When the primary is silent, it asks a standby too, in standby mode. The standby forwards the request, and answers
//     it itself if it is promoted meanwhile.
//  4. When values come with a forwarder, the tenant is too busy for its primary alone. The client then asks for that
//     tenant at the forwarder, in forward mode, for 5 to 10 s. The primary chooses the forwarder by the datagram's
//     client and zone.
//  5. If it does not know its zone, it hashes the address of a clearly nearest server in its place, as a route spells
//     it. Primaries are brought to the zone that either names.
//
// # Lists of members
//
// A request in locate mode carries the (term, revision) of the last list that the client took. A member's list replaces
// that one. A server's list is added to it, if it is later, until a member has answered too. Under TLS a client also
// asks servers when no member answers its revocation checks. If the membership byte is still 0, it then keeps a
// member's list beside the configured one. After n changes that byte is 1 + ((n - 1) modulo 255).
//
// # Milestones
//
// The reply in locate mode also has a milestone, which names the last change of members that is committed, if any is.
// Its first 4 bytes count the changes, the next 4 are a checksum of the change's position, and the last 8 are the
// members' signature. Values also bring their primary's milestone, if its count is higher than the request's. A client
// keeps each higher one that a member names or that comes with values, but none from a server's list, and sends the
// highest with every request. It drops a reply to a request that had another, unless the reply has the present one.
//
// Only members can make or check a signature. They refuse a wrong one with the reason "false milestone", and the client
// then drops that milestone, and asks about two of its others. It must drop none on a server's word, and none for
// another reason, not even if the member that named it is revoked.
//
// A process whose history lacks that change may be a second store's. It gives no values, routes or members of its own,
// though a server still forwards, with the same milestone. It does so for one such milestone of a tenant in each
// second.
//
// While the membership byte shows a change beyond the last milestone that a member has named, a client asks a member
// again every 2 s. A milestone takes 16 bytes of room, and is left out only of a room below 104. A client that keeps
// milestones must then drop the values, and ask again with more room.
//
// # Resolve mode
//
// DNS may lack the IP of a silent process. A request in "resolve" mode asks any member or server for it. Its tenant is
// 0, and in place of a cluster's ID it has 4h + 2, where h is the 64-bit FNV-1a hash of that process's address and a
// zero byte. The reply is a redirect. If the IP is known, its route has that address, and its forwarder is the IP and
// the port. Try that beside the IPs from DNS, since NAT may lie between.
package wire
