// Package clientconn carries one client's requests and replies, as datagrams or on gRPC streams. The client's core
// says which of the two to use. This package resolves names, and under TLS it encrypts datagrams with a ticket
// (see package ticket). Start with Conn.Send.
//
// # Whom a client believes under TLS
//
// Under TLS a call also returns a server's reply only if a revocation check of the last 7 s shows that the server was
// no thief (checks.go). A check is one datagram to a store member, or one message on a stream to it. A client that is
// being served needs one every 2 s, in the background. An idle client sends none. Its next call has two members asked
// beside the request, once in 5 s at most, even in an outage (ahead.go). If the check shows that a thief may have sent the value, the call asks
// again. If too few members answer, the call keeps its values, and the client asks servers for others every 2 s. Only
// if those are silent too does the call ask again. A client that servers only put off sends a check at most once a
// second, since a thief could do that for good. See docs/protocol.md for the format.
//
// A call that has waited for members returns a value from near its start, however long it waited.
//
// A member's key can be stolen too. So a client takes no value from a member, and takes one in a datagram only if two
// members have vouched for its ticket in the last 7 s (vouching.go). It asks them every 2 s. A member vouches under a
// key that only it has, which comes with a ticket. A client gets two such keys as it starts, and then slowly collects
// enough that the loss of a minority leaves it two. Two members that vouch also count as a check, so none is sent
// unless they are late. If calls wait, and one member answers promptly while another is silent, a client with too few
// keys fetches up to two more at once (replacing.go).
//
// A new client pings every member, and shakes hands with the first that answers, or with a server that this member
// names. Its other tickets and vouchers come by exchanges, in datagrams (auth/ticket/fetch.go). If no ping is answered
// in 200 ms, it dials the members in turn. A client whose tls.Config has VerifyConnection or VerifyPeerCertificate
// makes no exchange, since only a handshake would run those.
//
// When members answer no datagram, a client doubts its ticket: it pings each once, and names the ticket. It shakes
// hands only if a current member refuses that ticket, or UDP seems to reach none that is current. Doubts slow down to
// one in 4 s. While servers answer under the ticket, they are at least 2.5 to 5 s apart, and more if the process is
// short of CPU. It opens a stream to a member only if that has not helped (outage.go). The clients in one process take
// turns at their handshakes (base/dial/turn.go).
//
// All clients ask the same few members, so their repeats are bounded (pace.go). A check is repeated quickly five times,
// and a question to two vouching members three times. After that each goes once a second, unless answers show loss and
// no queue. A client fetches two missing vouchers, and then one in 5 s. While both servers and members answer its
// datagrams, the same limit applies to new streams to members.
//
// A client follows one member's routes at once, and then audits that member (audit.go). A second member's list of
// revoked keys must clear it, as a voucher does. If two members list it, the client refuses its key, forgets all that
// members have told it, and starts over. A call ends with an error from the store only once its sender is cleared. A
// value on a stream needs two members' lists of the last 7 s to lack its server (second_opinion.go). So under TLS a
// client that reaches only one member is not served.
package clientconn
