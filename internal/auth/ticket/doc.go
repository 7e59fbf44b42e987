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
// A member that lacks a direct link to some of them has another relay its connection, and takes part 2 s after its start.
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
//
// # The bytes of pings, passes and exchanges
//
// These are optional for a client. With them a client needs one handshake, and waits for no silent member. Each
// datagram begins with a "head" of 10 bytes: "fd", a form, and 8 random bytes. The answer repeats the head with "80"
// added to the form, and is never longer than its request.
//
// A ping has the form 1, and is padded to 139 bytes. Send one to every member, and turn to the first that is current.
// The answer adds a byte of flags: 1 if the member is current, so that it would pass a check, and 2 if it takes offers.
// While a member gets over 100 pings a second, it also adds the address of a server. Nothing authenticates this answer.
// The padding is zeros, or begins with a ticket's first 33 bytes. The flag 4 then says that the member serves that
// ticket.
//
// A pass comes from that server: "POST /v1/passes", as for a ticket. The answer is a ticket's, without "store_key" or a
// voucher. Drop a pass whose tenants are not your certificate's. Both kinds of answer have "chains", which maps each
// member's address to its certificates in DER, end to end.
//
// An offer exchanges a pass, or a ticket, for a new ticket and the member's voucher. After a head of form 2 it is like
// a request's envelope: the pass, a nonce, a text that is encrypted under "servers_key", and the tag. The text is a new
// P-256 public key, uncompressed, and then zeros. Pad the datagram to 262 bytes more than the longest chain, or to
// 1,200. The head alone is a refusal: get a ticket from a member instead. The head and a zero byte say that the member
// is busy: give it a second to answer, and then make the offer again. Any other answer goes on as follows.
//
//	bytes       field
//	1 and more  the member's address, after a byte of length
//	251         the terms, encrypted to your key by HPKE (RFC 9180): base mode, DHKEM(P-256), HKDF-SHA256, AES-256-GCM
//	the rest    the member's signature: ECDSA or RSA-PSS with SHA-256, or Ed25519
//
// HPKE's info is "exchange", the address with its length, the pass, your public key, the digest of the pass's
// "revoked", as in a question under a voucher, and the pass's "members", sorted, each after a byte of length. Drop a
// pass with an address of over 128 bytes. The signature is of "tso signed message", a zero byte, that info and the
// encrypted terms. Check the member's chain as you would in a handshake at that address, and then the signature.
//
// The terms are the ticket's first 33 bytes, "voucher" (33), "servers_key", "store_key", "voucher_key" (32 each) and
// "life_ms" (8). The ticket's ranges, "revoked" and "members" are the pass's. The answer counts as a "current" one.
package ticket
