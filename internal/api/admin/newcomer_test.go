package admin_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// identified is a member that has its own answer to Identify.
type identified struct {
	*member
	cluster ids.ClusterID
	lacks   string        // The one address that it has not had.
	asleep  *sync.RWMutex // It answers nothing while this is locked.
}

func (m identified) Identify(addresses []ids.Address) (ids.ClusterID, []ids.Address) {
	m.asleep.RLock()
	defer m.asleep.RUnlock()
	return m.cluster, slices.DeleteFunc(addresses, func(a ids.Address) bool { return string(a) == m.lacks })
}

func TestStatusWaitsForTheClusterBesideANewcomer(t *testing.T) {
	var asleep sync.RWMutex
	serve := func(cluster ids.ClusterID, lacks string) *member {
		m := new(member)
		m.address, _ = apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: identified{m, cluster, lacks, &asleep}})
		return m
	}
	newcomer := serve(0, "")
	leader, follower := serve(1, newcomer.address), serve(1, newcomer.address)
	leader.leader.Store(leader)
	follower.leader.Store(leader)

	// The choice of a cluster and the wait for its leader both take a second. A late first answer decides which ends first.
	for _, delay := range []time.Duration{0, 0, 0, 400 * time.Millisecond} {
		asleep.Lock()
		time.AfterFunc(delay, asleep.Unlock)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		seen, err := admin.Client{Members: []string{leader.address, follower.address, newcomer.address}}.Outline(ctx, report.Focus{})
		cancel()
		if err != nil || string(seen.Store.Leader) != leader.address {
			t.Errorf("the status is %+v, with error %v", seen.Store, err)
		}
	}
}
