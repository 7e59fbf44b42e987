// Package ticket authenticates clients' datagrams, in the manner of NTS (RFC 8915).
//
// Over TLS, a store member gives a client a ticket and two keys: one for servers and one for store members. The
// ticket is public, and goes with every request. The receiving process derives the key from the ticket and from a
// secret that clients do not know. A process therefore needs no handshake with a client and no state for it, and an
// altered ticket yields a key that nobody has. Servers share one secret and store members another, so a server
// cannot answer as a member.
//
// A process keeps its secrets in a Keyring, and checks requests with a Verifier. A client keeps its ticket in a
// Cache. Start with Keyring.Issue and Verifier.Open. docs/protocol.md specifies the bytes.
//
// # Secrets
//
// The members make the secrets, and pass them to every process. Revoking a process or an authority retires them.
// Clients then have 6 s to get new tickets, which they do in the background, at the cost of one handshake each.
//
// Each member saves the secrets in the file "secrets" of its data directory, so a restart of the store voids no ticket
// and needs no handshake. The file is encrypted under the member's key and the list of revoked processes and
// authorities. It is read only once the store has confirmed that list, so an old disk revives no retired secret. A
// member that is cut off from the store still gives out tickets and secrets, which no process that knows of a later
// revocation accepts.
//
// # Passes
//
// Passes let servers do the handshakes of a crowd. A client exchanges a server's pass for a ticket at a member, which
// signs its answer and encrypts it to a key that only the client has. The ticket has the pass's holder and tenants, and
// expires no later. No member takes a pass from a retired secret. The signature also covers the pass's lists of members
// and of revoked keys.
//
// The voucher that comes with the ticket lasts 24 h, even past the certificate's expiry or the server's revocation. It
// only tells whether the member is current and has a given list. A member counts toward a client's two vouchers only
// until the member's certificate expires.
//
// # The list of revoked keys
//
// A member sends the list and the secrets back along each link that a process opens to it. A starting process takes no
// message from a peer until a majority of the members have sent their lists, and none of those lists another of them.
// Two revoked members mislead it only if it hears no honest member at its addresses for 2 s, or if the thief has more
// of those addresses. It cannot refuse them outright, since a store whose members have been replaced looks the same.
//
// A process that has been cut off from the store for 8 s may have missed a revocation, so it stops forwarding. Each
// grant says when the list last changed. A server that may have lacked a change for 8 s issues nothing, and its /readyz
// says why.
//
// # What a thief's lies achieve
//
//   - A server's key can say that working servers are ousted. A client then asks their standbys, which forward. The
//     first values show the lie, and the client ignores that server's news for a minute. A very busy tenant's client
//     may also change its forwarder. The news changes no route, and names no new address.
//   - A server's key cannot lower a floor or sign a milestone. Only the process that registered can say how far its
//     groups got, confirm a seal or leave, since it must show its incarnation's secret. To find that takes the
//     process's memory, or about 2^63 hashes.
//   - A server believes its gatherer about the other members' receipts, until it hears that the gatherer's key is
//     revoked. The gatherer cannot keep that news from it, or give it a lease.
//   - A member's key can lead clients to a made-up successor of their cluster. They return once the key is revoked. A
//     client's audit undoes a revoked member's false routes and errors, but not a milestone that it has signed.
//   - A command that hears only a revoked member prints what it says as unconfirmed. It exits 1, unless another member
//     answers that has missed the revocation.
//   - A replayed request is served again. Whoever can capture one can also drop or flood that client's packets, so
//     remembering every request would deny an attacker nothing.
package ticket
