package admin_test

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// restored is a member of a cluster that was restored in place of another.
type restored struct {
	overrulable
	replaces ids.ClusterID
}

func (m *restored) Status() report.Status {
	return report.Status{Store: report.Store{Cluster: m.cluster.Hex(), Ancestry: []string{m.replaces.Hex()}}}
}

func TestRestoreFindsAnotherClusterThatHasTakenTheOldOnesPlace(t *testing.T) {
	t.Parallel()
	serve := func(cluster, replaces ids.ClusterID) string {
		address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: &restored{overrulable{cluster: cluster}, replaces}})
		return address
	}
	own, ownUnlisted, rival, unrelated := serve(2, 1), serve(2, 1), serve(3, 1), serve(4, 9)
	b := &catalog.Backup{Cluster: 1, Peers: []ids.Address{ids.Address(ownUnlisted), ids.Address(rival), ids.Address(unrelated)}}
	if got := (&admin.Lookout{Client: client(own)}).Survivors(t.Context(), b); len(got) != 1 || got[0] != rival {
		t.Errorf("Survivors = %v; want %s", got, rival)
	}
}

func TestRestoreFindsAnOldMemberWithoutWaitingForASilentOne(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second) // Less than it takes to give up on the silent one.
	defer cancel()
	old := newMember(t).address
	b := &catalog.Backup{Cluster: 1, Peers: []ids.Address{ids.Address(paused(t)), ids.Address(old)}}
	got := (&admin.Lookout{Client: client()}).Survivors(ctx, b)
	if len(got) != 1 || ctx.Err() != nil {
		t.Errorf("Survivors = %v, and its context's error is %v; want %s at once", got, ctx.Err(), old)
	}
}
