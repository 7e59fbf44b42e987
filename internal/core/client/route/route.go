// Package route is what a client believes about WHERE one tenant is served, and which reports may change that.
package route

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Server is the client's record of one address. The zero Server is none.
type Server interface {
	comparable
	Address() ids.Address
}

// Route is one tenant's servers. The zero Route has none.
type Route[S Server] struct {
	Group   ids.GroupID
	Seen    ids.Position // Of the view that the route was read from.
	Members []S          // The primary, then the standbys.
	Former  []S          // The last few servers to leave the route.
	Turn    int          // Which of the standbys to ask next.
}

// Primary returns the zero Server while there is no route.
func (r *Route[S]) Primary() (primary S) {
	if len(r.Members) > 0 {
		primary = r.Members[0]
	}
	return primary
}

// Standby returns the standby whose turn it is. There must be one.
func (r *Route[S]) Standby() S { return r.Members[1+r.Turn%(len(r.Members)-1)] }

// Prefer gives a server the turn, if it is a standby.
func (r *Route[S]) Prefer(server S) {
	if at := slices.Index(r.Members, server); at > 0 {
		r.Turn = at - 1
	}
}

// Learn takes in a report, unless the route is as late, and returns whether it did.
func (r *Route[S]) Learn(report wire.Route, find func(ids.Address) S) bool {
	if len(report.Members) == 0 || !r.Seen.Before(report.Seen) {
		return false
	}
	for _, s := range r.Members {
		if !slices.Contains(report.Members, s.Address()) && !slices.Contains(r.Former, s) {
			r.Former = append(r.Former[max(len(r.Former)+1-ids.GroupSize, 0):], s)
		}
	}
	r.Group, r.Seen, r.Members = report.Group, report.Seen, r.Members[:0]
	for _, address := range report.Members {
		r.Members = append(r.Members, find(address))
	}
	return true
}

// Forget drops the servers. The position is kept, so that no stale process can give the same route again.
func (r *Route[S]) Forget() { r.Group, r.Members = 0, r.Members[:0] }

// ContradictedBy reports whether the store's answer to a request shows that the route which the request followed was false.
func (r *Route[S]) ContradictedBy(answer wire.Route, followed ids.Position) bool {
	switch {
	case r.Seen != followed: // The tenant has left that route already.
		return false
	case answer.Seen == r.Seen:
		return !slices.EqualFunc(r.Members, answer.Members, func(s S, address ids.Address) bool { return s.Address() == address })
	}
	return answer.Seen.Before(r.Seen)
}
