// Package cells is the protocol by which a tenant moves between cells, which are clusters with stores and clocks of their own.
// spec/cells.pml models it, and the names in brackets below are that model's rules.
//
// A move takes two calls from the source's leader to the destination's:
//
//	offer    the source goes on serving; the destination reserves the ID and reads its clock, or refuses
//	decide   one entry of the source's log deletes the tenant and records the move; the only way back is another move
//	arrive   the destination records the move, and creates the tenant above all that it had at the source
//
// A call repeats all that its sender still wants, so any call may be lost, late or repeated. A restored cell serves nothing until
// it has asked every other cell what it knows.
//
// The State is part of the catalog, and only log entries change it.
//
// # Creating a tenant
//
// A cell asks every linked cell before it creates a tenant. The create is refused if one has the ID, or has sent that
// tenant on. If one has deleted the tenant while it was ahead of the clock, the create needs the --above that the
// refusal prints. Each cell also gives a bound on the IDs that it has no record of, and the new tenant starts above it.
//
// # Removing a cell
//
// A cell takes over the pasts of another before it stops asking that one: see pasts.go.
package cells
