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
package placement
