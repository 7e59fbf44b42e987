// Package placement is the balancer: from the catalog and the servers' load reports, it plans handovers, splits,
// merges, moves and changes of standbys. The store's leader runs a round of planning once a second. Start with Planner.Plan.
//
// No guarantee depends on this package. The planner asks only for operations that an operator could ask for, and the
// catalog checks each one again, so a stale or poor plan costs an unnecessary transfer at worst.
//
// # Primaries follow their clients
//
// A request names its client's zone, or else the client's nearest server (core/client/nearest.go). A zone that sends
// most of a tenant's requests is the tenant's home, and a tenant whose primary is elsewhere is a stray. Each server
// reports its busiest strays (core/homes), and the balancer moves them to groups that are led in their homes
// (follow.go). The catalog keeps nothing of this, so a tenant that sleeps costs nothing.
//
// A home sends three quarters of the requests. A whole group is handed over if nine tenths of its requests come from
// one zone. The busiest go first, within seconds, even just after `tso init`, and a move costs each of the tenant's
// clients one redirect. A zone is filled to 7% above its share of the load, and further tenants stay elsewhere. A
// pinned group keeps its tenants. So does a group that a split made, though it may be handed over. Such a group gets a
// new tenant only by --group, or if no other group has room.
//
// The status's JSON has cross_zone_rate and same_zone_rate, and servers count tso_server_cross_zone_requests_total and
// tso_server_same_zone_requests_total. All of them leave out the clients whose zone is unknown.
//
// # When the balancer holds back
//
// The balancer leaves a group alone for 20 s after an operator has made or moved it, but not after its tenants are
// created, advanced or deleted. It waits while a silent primary is being replaced. It gives nothing to a server whose
// round trip to the store is over 2 s. It gives less to a server that cannot keep up, and then runs at once: see
// core/store/health.
//
// In a strained fleet it starts only what is needed: it repairs standbys, splits off busy tenants, and brings servers to within
// the tolerance. If that too keeps coming, restraint.go puts off the handovers that do least.
package placement
