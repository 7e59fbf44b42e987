// Package agent is `tso agent`: the Go client behind a protocol of fixed frames (frames.go), and a server's HTTP, gRPC
// and PD handlers. It runs beside a database that is not written in Go, and gives it the client's routing,
// batching and failover.
//
// The agent fetches no timestamps ahead. Each request becomes a call of the client that begins after the request has arrived,
// so the rule "ask after the call" holds for the agent's callers as it does for the client's. Start reading at Run.
//
// # Sharing the agent
//
// docs/agent-protocol.md lists the limits on frames. Once 512 calls wait on a connection, or 65,536 in the agent, a
// further call is refused as soon as its tenant is held back, unless the call is spared.
//
// A tenant is held back while it is throttled, or has long been stalled, or its group has gone unserved for 2 to 5 s
// while the cluster runs. An outage of the whole cluster holds nobody back. A call is spared if its tenant has fewer
// calls waiting than there are free places, not counting an eighth that is kept for tenants that are being served.
// While the agent finds over 100 tenants a second unknown, it also refuses a first call that is not spared.
//
// The agent reads its connections by turns, and a caller that does not read its answers holds up only its own. All
// share the agent's queue to each server. There, tenants that it has served take turns with those that it has not, so a
// flood of unknown tenants holds up only the first calls on connections that have about as many calls waiting as its
// own.
//
// A next_above is also refused as unavailable if it would wait in the last eighth of the places for calls with an
// argument, or of a connection's or the agent's places. Calls that are malformed, or for tenant 0, are read at 20,000 a
// second on each connection, after the first 4,096.
package agent
