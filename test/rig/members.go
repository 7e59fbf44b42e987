package rig

import (
	"slices"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func (r *Rig) StartMember() *cluster.Process {
	r.T.Helper()
	p, err := r.NewMember()
	r.Must(err)
	return p
}

// HasVoters fails unless the status comes to list exactly the cluster's members, all as voters.
func (r *Rig) HasVoters(count int) {
	r.T.Helper()
	r.Await("the members are all voters", func(s cluster.Status) bool {
		other := func(m cluster.Member) bool { return !m.Voter || !slices.Contains(r.Store(), m.Address) }
		return len(s.Store.Members) == count && !slices.ContainsFunc(s.Store.Members, other)
	})
}
