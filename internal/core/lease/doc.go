// Package lease implements a server's right to issue timestamps. A lease is made of grants from a majority of the
// store's members. A member releases an incarnation by undertaking to grant it nothing more, and no successor is named
// until a majority has. Nothing here is saved or replicated: a lease needs neither a disk nor a leader.
//
// No answer depends on a clock: a request is confirmed by a round of renewals that began after it arrived. So a successor does
// not wait for the lease to run out. The lease decides how long the store bears a server's silence, and when the server stops
// hoping for such a round.
//
// Each renewal names the length that it asks for, up to a cap that is fixed when the server registers. The Estimator
// chooses that length. spec/confirm.pml models confirmation and release.
//
// # The length of a lease
//
// A server's silence is borne for the length of its lease, so a lease should be short. But a lease that is shorter than
// the machines' pauses keeps lapsing. So each server measures how long its rounds of renewals take, and asks for four
// times the longest recent delay, up to a cap of 250 ms (length.go). A lone stall of the store does not count, since
// members do not hold it against a server. Any length is safe.
//
// The least length is 30 ms, or 0.1 ms for each server in a fleet of over 300. A server that has been idle for 10 s
// holds 250 ms. A fixed --lease that is very short makes servers send more than their shared budget of renewals, as 600
// do below 45 ms. If round trips between the members exceed 100 ms, a lease of over 1 s rides out a shorter stall, down
// to half its length.
package lease
