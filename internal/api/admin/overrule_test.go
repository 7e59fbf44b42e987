package admin_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// overrulable is a member of some cluster that lists its peers, and notes whether it has been given an overruling.
type overrulable struct {
	member
	cluster ids.ClusterID
	peers   []report.Member
	told    atomic.Bool
}

func newOverrulable(t *testing.T, cluster ids.ClusterID, peers ...*overrulable) *overrulable {
	m := &overrulable{cluster: cluster}
	for _, p := range peers {
		m.peers = append(m.peers, report.Member{Address: ids.Address(p.address)})
	}
	m.address, _ = apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: m})
	return m
}

func (m *overrulable) Outline(report.Focus) report.Status {
	return report.Status{Store: report.Store{Members: m.peers}}
}

func (m *overrulable) Overrule([]ids.Address) { m.told.Store(true) }

func (m *overrulable) Identify(addresses []ids.Address) (ids.ClusterID, []ids.Address) {
	return m.cluster, addresses
}

func TestOverruleGoesToAnUnlistedMemberOnlyIfThatIsOfTheSameCluster(t *testing.T) {
	t.Parallel()
	ours, foreign, ofNoCluster := newOverrulable(t, 1), newOverrulable(t, 3), newOverrulable(t, 0)
	listed := newOverrulable(t, 1, ours, foreign, ofNoCluster)
	want := []string{foreign.address, ofNoCluster.address}
	for attempts := 1; ; attempts++ { // A busy machine can make a call miss a member.
		missed, err := client(listed.address).Overrule(t.Context(), want)
		if foreign.told.Load() || ofNoCluster.told.Load() {
			t.Fatal("the overruling reached a process that is not of the cluster")
		}
		if ours.told.Load() && slices.Equal(missed, want) {
			return
		}
		if attempts == 5 {
			t.Fatalf("Overrule missed %v, %v; want it to miss %v", missed, err, want)
		}
	}
}

// slowToReport takes an overruling at once, but gives its status too late, as the largest clusters' members can.
type slowToReport struct {
	*overrulable
	release chan struct{}
}

func (m slowToReport) Outline(focus report.Focus) report.Status {
	<-m.release
	return m.overrulable.Outline(focus)
}

func TestOverruleSaysThatItWasTakenThoughNoMemberNamesTheOthers(t *testing.T) {
	t.Parallel()
	m := slowToReport{&overrulable{cluster: 1}, make(chan struct{})}
	address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: m})
	defer close(m.release)
	if _, err := client(address).Overrule(t.Context(), []string{"s:1"}); !errors.Is(err, admin.ErrOthersUnknown) || !m.told.Load() {
		t.Errorf("Overrule = %v; want %v", err, admin.ErrOthersUnknown)
	}
}
