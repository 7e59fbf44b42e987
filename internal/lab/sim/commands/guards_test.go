package commands

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// attemptNow makes one attempt at the leader, on a basis. It passes then the error, or nil.
func attemptNow(s scene.Scenario, op catalog.Operation, basis ids.Position, then func(error)) {
	op, m := s.Named(op), s.Leader()
	op.Basis, op.Began = &basis, &basis
	s.Requests++
	request := s.Requests
	m.Perform(func(now clock.Instant) {
		m.Member().Submitted[request] = func(outcome catalog.Outcome) {
			if outcome.Err != nil {
				then(outcome.Err)
				return
			}
			then(nil)
		}
		if err := m.Member().Submit(now, request, op); err != nil {
			then(err)
		}
	})
}

func TestCreateOfNewTenantsNeverFollowsADeleteThatIsUnderWay(t *testing.T) {
	for _, v := range []version.Cluster{version.Fifth, version.Newest} {
		t.Run(fmt.Sprint(v), func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Version, s.Clients = v, 1 })
			for i := range 60 { // Each create comes a little later in its delete than the one before.
				tenant, ended := []ids.TenantID{ids.TenantID(1000 + i)}, 0
				give := func(op catalog.Operation, succeeds bool) {
					insist(s, op, time.Minute, func(outcome *catalog.Outcome) {
						s.Expect(outcome != nil && (outcome.Err == nil) == succeeds, "the %s of %v ended in %+v", op.Kind, tenant, outcome)
						ended++
					})
				}
				create := catalog.Operation{Kind: catalog.Create, Tenants: tenant, MustChange: true}
				give(create, true)
				s.Until("the tenant is made", func() bool { return ended == 1 })
				give(catalog.Operation{Kind: catalog.Delete, Tenants: tenant}, true)
				s.Run(time.Duration(i) * sim.Milli / 4)
				give(create, false)
				s.Until("both commands end", func() bool { return ended == 3 })
			}
		})
	}
}

func TestEveryCommandOfAnEntryIsCheckedForRoom(t *testing.T) {
	const commands, fit = 200, 10
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Clients = 1 })
	create := func(i int) catalog.Operation {
		op := catalog.Operation{Kind: catalog.Create}
		for j := range 16 {
			op.Tenants = append(op.Tenants, ids.TenantID(1000+16*i+j))
		}
		return op
	}
	room := storage.RoomNeeded(s.Leader().Member().CatalogBytes() + fit*new(create(0)).GrowthBound())
	for _, m := range s.Members {
		m.Perform(func(clock.Instant) { m.Member().NoteRoom(room) })
	}
	s.Run(time.Second)

	made, refused := 0, 0
	for i := range commands {
		attemptNow(s, create(i), s.Catalog().Applied, func(err error) {
			if err == nil {
				made++
				return
			}
			s.Expect(strings.Contains(err.Error(), "keeps its last room"), "a create ended in %v", err)
			refused++
		})
	}
	s.Until("every command ends", func() bool { return made+refused == commands })
	s.Expect(made > 0 && made <= fit, "there was room for %d commands, and %d succeeded", fit, made)
}

// Each revocation is checked to leave a majority of the members their keys. Two that are checked side by side might leave none.
func TestRevocationIsCheckedAgainIfAnotherComesBetween(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Clients = 1 })
	checked := s.Catalog().Applied
	var results []error
	revoke := func(key ids.KeyID, basis ids.Position) {
		op := catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: key, Until: sim.Origin.Add(time.Hour).UnixMilli()}}}
		attemptNow(s, op, basis, func(err error) { results = append(results, err) })
	}
	revoke(1, checked)
	revoke(2, checked)
	s.Until("both end", func() bool { return len(results) == 2 })
	revoke(3, checked)
	s.Until("the late one ends", func() bool { return len(results) == 3 })
	s.Expect(len(s.Catalog().RevokedKeys.Keys) == 1, "three revocations on one check ended in %v", results)

	revoke(3, s.Catalog().Applied)
	s.Until("the one that was checked again ends", func() bool { return len(results) == 4 })
	s.Expect(results[3] == nil, "it ended in %v", results[3])
}

func TestRevocationIsCheckedAgainIfTheMembersChangeMeanwhile(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Clients = 1 })
	checked := s.Catalog().Applied
	s.Perform(scene.RemoveMember(s.Follower()))
	s.Run(time.Second)
	var results []error
	op := catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: sim.Origin.Add(time.Hour).UnixMilli()}}}
	attemptNow(s, op, checked, func(err error) { results = append(results, err) })
	s.Until("it ends", func() bool { return len(results) == 1 })
	s.Expect(len(s.Catalog().RevokedKeys.Keys) == 0, "a revocation that counted a removed member ended in %v", results[0])

	attemptNow(s, op, s.Catalog().Applied, func(err error) { results = append(results, err) })
	s.Until("the one that was checked again ends", func() bool { return len(results) == 2 })
	s.Expect(results[1] == nil, "it ended in %v", results[1])
}
