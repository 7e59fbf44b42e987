// Package client is the core of the client library. Servers use it too, to forward requests.
//
// Its part in the proof is the rule "ask after the call": a call gets its values only from
// a request that was sent after the call began, and each request is answered once.
//
// Package batch holds that rule by itself. Package route has what the client believes of each tenant's servers, and package
// path what it has measured of the way to each.
//
// It is built from two kinds of object:
//
//   - A tenant (tenant.go) holds the calls that wait for one tenant, and decides WHERE to ask:
//     the primary, then its standbys, then the store.
//   - A destination (destination.go) holds queues of tenants for one process, and decides WHEN to
//     send. A datagram is built as it leaves, from the tenants in those queues. So more load, or more
//     trouble, makes datagrams fuller instead of more frequent.
//
// One budget (budget.go) limits the retries and the copies (copies.go) of all destinations together, and one relay (relay.go) serves
// the tenants that nobody on their route does. One search (search.go) finds it.
// A datagram (datagram.go) remembers what was sent until the replies come.
//
// Like every core it does no I/O. Its shell hands it one event at a time, with a clock
// reading taken after all earlier events, calls Flush, and then empties Sends and Done.
//
// # When the client sends
//
// The Go client, the agent and a forwarding server all run internal/core/client. A call is one caller's wait for
// timestamps. A request asks for the values of one tenant's calls, and a datagram carries up to 13 requests, or up to
// 12 under TLS.
//
// One rule gives safety (batch): a request asks only for calls that had begun when it was built. Later calls wait for a
// later request, and leftover values are thrown away. Five more rules affect only speed. They go by each tenant's route
// (route), and by what has been measured of the way to each process (path).
//
// Rule 1: Share datagrams (destination.go). At most two datagrams to a server may be unacknowledged, or eight full
// ones. Calls that arrive meanwhile share the next, so load makes datagrams fuller and not more frequent. If for 1 s a
// path drops large datagrams and passes small ones, the client keeps to 512 bytes, and tries a large one now and then
// (path/size.go).
//
// Rule 2: Slow down behind a queue (path/roundtrip.go). If a server's round trips show a queue, its datagrams go one at
// a time, three times the queue's delay apart unless they are full. A delay that lasts is no queue: the client gets
// used to as much as 50 ms, little by little, unless it loses datagrams. Nor is the time for which a reply says that it
// was held, while the store confirmed it. A longer path looks like a queue too. So a server that is serving gets as
// many full datagrams at a time as give every tenant that waits for it a turn in 2 s, within its path's window. That is
// eight, and grows by half in each round trip, up to 128, while round trips stay level and under 1 s (path/window.go).
//
// Rule 3: Pay for retries from one budget (budget.go). A datagram costs a token, unless it carries a new call to a
// server that is answering. It gets the token back if it serves a call, or if a standby promptly parks a tenant's first
// copy. Eight served requests earn one token, and eight can be saved. A silent server leaves four of them to servers
// that answer. Tokens also trickle in just fast enough to try every waiting server in 3 s. A datagram that is paid for
// begins with the tenants that have gone longest without a reply (queue.go).
//
//   - Loss is free (loss.go). While servers answer some datagrams and miss others, and no queue explains that, each
//     lost retry is replaced without a token. A queue of under 0.1 s explains it only until a tenant starves, which is
//     to wait for 3 s.
//   - A queue brings patience (patience.go). The client repeats nothing, and asks nobody else, for twice the longest
//     queue that it has met in the last 5 s, up to 2 s. So a fleet's retries slow down as soon as they make a queue. A
//     saved token waives that if the queue was under 0.1 s, unless two recent timeouts were at servers that then
//     answered.
//   - A stall is no queue. While some server gives values promptly, a late reply shows no queue if its server has given
//     none since the request left. A tenant that has waited 1 s then asks others despite any patience, and asks each
//     new primary without a token. On lossy paths, a late reply on a stream shows no queue either.
//
// Rule 4: Ask more widely as the wait grows (tenant.go, copies.go). From its second timeout a tenant sends a copy to a
// standby, or from the first if timeouts are rare and most tokens are saved. It asks its primary again too. The standby
// answers as soon as the group has a successor, and the primary's other tenants then follow at once. When no token is
// saved, a wait of under 0.5 s seldom brings a copy. After 1 s, unless the primary answers, the tenant asks the store
// where its group is. A timeout follows the round trips, and grows from as little as 10 ms up to 200 ms. If for 2 s
// every answer takes over 50 ms while callers give up, copies say that the client is impatient, and a standby that is
// much quicker claims the group (impatience.go). One such answer is enough, except in an overload.
//
//   - While no token is saved, a silent primary gives every other token to a standby, for a copy. It does not in an
//     overload, or while needless timeouts are common.
//   - A slow moment is soon forgotten, however seldom the client calls. From 10 s after its last needless timeout,
//     timeouts count as rare. A path counts as longer than 50 ms only while some recent reply took half as long.
//   - A false alarm is cheap (haste.go). For 200 ms a copy is only a watch. A standby that has had a queue keeps it in
//     case of a failover, and sends nothing. Nor does the tenant send more in that time, unless the client has been
//     served promptly since. It never repeats a request within twice the last queue that its primary showed. Its new
//     calls go meanwhile. None of this holds on lossy paths.
//
// Rule 5: Search for another path (search.go). When none of a tenant's servers has answered for 1 s, or one has given
// up forwarding for it, the client asks other servers to forward, one at a time. It also dials gRPC streams, one at a
// time, in case UDP is blocked. The first server that helps becomes the relay, and carries the calls of all such
// tenants. Until one does, the first that answers at all is asked for them, since it may have to claim their groups. A
// client that is known to need streams steps fast enough to dial every server in 3 s. A tenant that starves joins the
// search too, and is then also asked for on the relay's stream (relay.go).
//
// A very busy tenant leaves its forwarder at the first timeout, for the last other server to answer that is not silent.
// It stays only while the forwarder acknowledges each retry, and so is waiting for the primary.
//
// A client need not wait for a timeout to learn of a failover (ousted.go). Every server's replies name the ousted
// servers, whose groups have gone to others. A tenant whose route is older than that news makes a detour: it asks a
// standby in place of its primary, at once, and with no token or patience. A very busy tenant leaves an ousted
// forwarder for another. If the news is false, the standby forwards the request. The client then ignores the news of
// the server that told it for a minute. For a second after fresh news, no timeout is under 50 ms, and the first brings
// a copy and no retry. Successors have a backlog then, which retries would double. No copy goes to an ousted standby,
// and a primary that says that it has lost the group ends its tenant's patience. A copy moves on to the other standby
// at once if the first is ousted, or if a server takes over 50 ms to say that the group has no primary. It does not
// while needless timeouts are common.
//
// If a server's datagrams keep getting no reply at all, for over a second and one in twenty or more, they move to
// another source port (core/flow). Switches then choose another path for them.
//
// The journal has what the budget (journal/decisions/retry-budget.md), patience (journal/decisions/patience.md) and the
// later rules (journal/decisions/false-alarms.md) are worth, and what each remedy costs its receiver
// (journal/decisions/clients-budget.md). The constants are in client.go and in path.
//
// # The most that a client adds
//
// These bounds keep an overload from outlasting its cause (journal/bugs/lasting-overload.md), except among thousands of
// quiet clients (known issue P160).
//
//   - Datagrams to servers that carry no new call, serve no call and are not lost: one for every eight served requests,
//     plus the trickle. That is five a second, or one for each waiting server in 3 s if that is more. The end of an
//     outage refills the eight saved tokens, once in 5 s at most.
//   - A patient client's trickle falls to one a second, or one for each waiting server in 5 s, and nothing refills its
//     tokens. It asks the store once a second, and its search takes a step in 2.5 s. Those figures are for the longest
//     patience. The search is no longer slowed once no server has sent a datagram for 3 s. While members are silent,
//     it is slowed only once it has dialled one, and not at all if that answers on the stream alone (blocked.go).
//   - Copies cost a standby and the primary several packets. They share datagrams only if the standby is serving, and
//     the primary is bypassed: it has left three datagrams unanswered for 200 ms or one for 0.5 s, and for twice as
//     long as the slowest recent reply; or a copy has shown it to be hidden or replaced; or it still says that it has
//     no lease a second after a copy got values. Of other copies a datagram carries one at most. After the first eight
//     there is one a second, apart from probes of standbys that are not serving.
//   - The search sends two requests a step, and takes two steps a second, or a few more in its first second. While any
//     server answers datagrams, it asks one to forward only every 2 s, after the first eight.
//   - The search's dials are among those requests. While silent processes keep answering datagrams after all, there is
//     one in 5 s at most. After 3 s of that, a member, or a server on the route, that has missed six datagrams in 3 s
//     is dialled as usual. A dial has one handshake under way, until that has taken a second or two. Under TLS
//     that grows to 3 s, while dials connect and get no answer, and some datagrams do (net/stream/backoff.go).
//   - The quick search takes five steps a second, or one for each server in 3 s if that is more. It slows down for a
//     second whenever one answers. It runs only without TLS, and if streams have worked where datagrams did not: from
//     the start, or for 3 s since a server last answered one.
//   - Starved tenants bring a stream to one relay, which gets no more once it has given no value for 2 s, or for 64
//     batches. Their 3 s begin anew after an outage or an overload. A dial that is answered is kept, if its server has
//     answered no datagram for 5 s.
//   - In an overload, which is for 5 s after two servers have each answered 200 ms late, silence bypasses no primary
//     and no server is dialled while one that answers has a lease. Copies or a search need a primary that has missed
//     three datagrams, or says that it has no lease while a standby may have one. Behind a long queue a reply is taken
//     for 4 s, and not the usual 2 s.
//   - False alarms. A tenant that has heard from neither its primary nor its standbys tries every 200 ms. After an
//     overload, tries stay up to 1 s apart until needless timeouts are fewer than two in 64 replies. Once there has
//     been none for 10 s, one prompt reply is enough. A tenant that is held back then probes its standbys, once in 5 s
//     for the client.
//   - The store gets one datagram in each timeout, while it has no news. From a client with up to 13 waiting tenants it
//     gets one a second, after the first eight (store_pace.go). That is 2.5 a second if a tenant has no route, or if
//     others are being served promptly, and lossy paths have no such pace. An idle client polls a silent store about
//     once a second.
//   - In a long outage such a client dozes (outage.go): it has the longest patience, and its timers all wait for the
//     trickle. That begins once servers have said for 5 s that they have no lease, and their replies are 4 ms late. It
//     ends when a server has a lease or a member gives a route. The primaries are then asked first.
//
// Thousands of quiet clients would still add up to too many copies. So a server that has no lease, and gets nothing by
// forwarding, forwards 50 copies a second and refuses the rest (core/server/forward.go).
//
// # The nearest server
//
// A client that is not told its zone keeps the least round trip to each server, for ten minutes. A server is far if 16
// samples all took twice as long as the nearest server's least, and 0.3 ms more. If a third of the servers are far, the
// client's requests name the nearest. If a primary is over 0.3 ms away, then after every 128 datagrams the client
// probes a standby that has too few samples, with a request for no values. It sends 48 probes in ten minutes at most,
// and none while it meets losses or long queues.
//
// # Whom a client believes
//
// A server's key can be stolen, so the store has the last word (verify.go). A client follows a server's redirect at
// once, but verifies any new address with the store about a second later. If the store contradicts the server, the
// client stops using every address that the store has not named. It verifies a route in the same way if a server says
// that it is behind that route, or if another server than its primary leads the group. The store may have lost the
// route's history.
//
// A client keeps a milestone though members lack it, since they may be a second store's (milestone.go). It keeps it
// when it starts over, too. It drops one only if a member that another has cleared says that the milestone is not
// signed. It then asks about two more, so that 1,500 false ones take about eleven round trips.
//
// A revoked member can still sign, and an audit does not undo its milestone. So it can strand a client, even one that
// starts after the revocation: known issue K28.
package client
