package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

const (
	hour = 3600 * stamp.Second
	dawn = 1_800_000_000 * stamp.Second // The time at which every test begins.
)

// fixture is a catalog with a log in front of it, and methods that play the servers and operators.
type fixture struct {
	*Catalog
	t        testing.TB
	now      stamp.Timestamp
	term     uint64
	drawn    uint64 // The last incarnation or request ID.
	outcomes map[RequestID][]Outcome
	build    version.Build // Of the servers that register from now on.
	kept     *keptLog      // See released_test.go.

	// apply, if set, takes the place of Apply and Verify. A large catalog is too slow to verify after every entry.
	apply func(ids.Position, *Command) Result
}

// formed returns a cluster with one server in each zone given, named s1, s2 and so on.
func formed(t testing.TB, zones ...string) *fixture { return formedAt(t, version.Newest, zones...) }

// formedAt is formed for a cluster whose processes all run a build that knows no version after v.
func formedAt(t testing.TB, v version.Cluster, zones ...string) *fixture {
	return formedWhen(t, dawn, v, zones...)
}

func formedWhen(t testing.TB, now stamp.Timestamp, v version.Cluster, zones ...string) *fixture {
	s := &fixture{Catalog: New(), t: t, now: now, term: 1, outcomes: map[RequestID][]Outcome{}, build: buildFor(v), kept: newKeptLog(t)}
	s.commit(Command{Restart: &Restart{Cluster: 7, Version: v, Peers: []ids.Address{"m1", "m2", "m3"}}})
	for i, zone := range zones {
		s.register(ids.Address(fmt.Sprint("s", i+1)), zone)
	}
	return s
}

// small returns four servers and four groups. Group g has primary sg, and tenants g, g+4 and g+8.
// Group 1's ceiling is at the horizon, since ceilings that agree would hide a dropped one. Tenant 1 is an hour ahead.
func small(t testing.TB) *fixture { return smallAt(t, version.Newest) }

func smallAt(t testing.TB, v version.Cluster) *fixture {
	const age = 10 * stamp.Second // A new cluster starts ahead of the clock, which has caught up by now.
	s := formedWhen(t, dawn-age, v, "", "", "", "")
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 4, Tenants: 12}})
	s.wait(age)
	for _, g := range s.GroupsWhere(nil) {
		s.from(g.Primary, Proposal{Raise: []Raise{{Group: g.ID, Epoch: g.Epoch}}})
	}
	s.do(Operation{Kind: Advance, Tenants: []ids.TenantID{1}, To: dawn + hour})
	s.countFlatOut(1)
	return s
}

// commit applies cmd as a store member would: after a trip through the log's encoding.
func (s *fixture) commit(cmd Command) Result {
	s.t.Helper()
	cmd.Time = s.now
	var logged Command
	entry := codec.Encode(cmd)
	if err := codec.Decode(entry, &logged); err != nil {
		s.t.Fatal(err)
	}
	apply := s.applyAndVerify
	if s.apply != nil {
		apply = s.apply
	}
	at := ids.Position{Term: s.term, Revision: s.Applied.Revision + 1}
	s.kept.add(at, entry)
	result := apply(at, &logged)
	for _, outcome := range result.Outcomes {
		s.outcomes[outcome.Request] = append(s.outcomes[outcome.Request], outcome)
	}
	return result
}

func (s *fixture) applyAndVerify(at ids.Position, cmd *Command) Result {
	s.t.Helper()
	var restarted *Catalog // A member that has just loaded a snapshot knows of no lull, and must come to the same state.
	if s.lull.since != 0 && len(s.Transfers) > 0 {
		restarted = s.Clone()
		restarted.Apply(at, cmd)
	}
	result := s.Apply(at, cmd)
	if restarted != nil && !bytes.Equal(restarted.Snapshot(), s.Snapshot()) {
		s.t.Fatalf("a lull changed the effect of %s", show(cmd))
	}
	if err := s.Verify(); err != nil {
		s.t.Fatalf("after %s: %v", show(cmd), err)
	}
	return result
}

func (s *fixture) register(address ids.Address, zone string) {
	s.drawn++
	s.commit(Command{Proposal: &Proposal{Server: address, Incarnation: ids.Incarnation(s.drawn),
		Register: &Register{Zone: zone, Seen: s.Changed, Lease: time.Second, Build: s.build}}})
}

// from commits a proposal of the incarnation that is now at an address.
func (s *fixture) from(address ids.Address, p Proposal) Result {
	p.Server, p.Incarnation = address, s.Servers[address].Incarnation
	return s.commit(Command{Proposal: &p})
}

func (s *fixture) confirm(address ids.Address) { s.from(address, Proposal{Fenced: s.Changed.Revision}) }

func (s *fixture) dismissal(addresses []ids.Address) *Dismissal {
	r := &Dismissal{}
	for _, address := range addresses {
		r.Incarnations = append(r.Incarnations, s.Servers[address].Incarnation)
	}
	return r
}

func (s *fixture) suspect(addresses ...ids.Address) {
	s.commit(Command{Dismissing: s.dismissal(addresses)})
}

func (s *fixture) kill(addresses ...ids.Address) {
	s.suspect(addresses...)
	s.commit(Command{Dismissed: s.dismissal(addresses)})
}

func (s *fixture) wait(d stamp.Timestamp) {
	s.now += d
	s.commit(Command{Elapsed: d})
}

func (s *fixture) newEra() {
	s.term = (s.Era + 1).FirstTerm()
	s.commit(Command{Restart: &Restart{}})
}

func (s *fixture) ask(ops ...Operation) RequestID {
	s.drawn++
	s.commit(Command{Submit: &Submit{Request: RequestID(s.drawn), Operations: ops}})
	return RequestID(s.drawn)
}

// allSave says that every store member has saved all entries so far.
func (s *fixture) allSave() { s.commit(Command{Saved: &Saved{ByEnough: s.Applied.Revision}}) }

// countFlatOut has a group's primary ask for the highest ceiling that it can get.
func (s *fixture) countFlatOut(id ids.GroupID) {
	if g := s.Groups[id]; g.Primary != "" {
		s.from(g.Primary, Proposal{Raise: []Raise{{Group: id, Epoch: g.Epoch, Ceiling: stamp.Max}}})
	}
}

// settle plays a healthy cluster until no transfer moves.
func (s *fixture) settle() {
	for before := (ids.Position{}); (len(s.Transfers) > 0 || s.HasAnnouncements()) && before != s.Changed; {
		before = s.Changed
		s.allSave()
		fencing := map[ids.Address]bool{}
		for _, t := range s.Transfers {
			if t.Sealed != 0 {
				fencing[s.Groups[t.Source].Primary] = true
			}
		}
		for _, address := range slices.Sorted(maps.Keys(fencing)) {
			s.confirm(address)
		}
	}
}

func (s *fixture) outcome(request RequestID) Outcome {
	s.t.Helper()
	if len(s.outcomes[request]) != 1 {
		s.t.Fatalf("the request had outcomes %s; want exactly one", show(s.outcomes[request]))
	}
	return s.outcomes[request][0]
}

func (s *fixture) succeeded(request RequestID) Outcome {
	s.t.Helper()
	outcome := s.outcome(request)
	if outcome.Err != nil {
		s.t.Fatalf("the request failed: %v", outcome.Err)
	}
	return outcome
}

// do sees one operation through.
func (s *fixture) do(op Operation) Outcome {
	s.t.Helper()
	return s.succeeded(s.insist(op))
}

// insist repeats an operation for as long as it is Busy, as a member's shell does, and returns the last request.
func (s *fixture) insist(op Operation) (request RequestID) {
	s.t.Helper()
	for range 100 {
		request = s.ask(op)
		s.settle()
		if !s.isBusy(request) {
			break
		}
	}
	return request
}

func (s *fixture) isBusy(request RequestID) bool {
	outcomes := s.outcomes[request]
	return len(outcomes) == 1 && outcomes[0].Err != nil && outcomes[0].Err.Busy
}

// least returns the value that a tenant's next timestamp must exceed.
func (s *fixture) least(tenant ids.TenantID) stamp.Timestamp {
	offset, _ := s.View.OffsetOf(tenant)
	return s.GroupOf(tenant).Floor + offset
}

// servedAbove demands that a tenant is being served by a group, and only above past.
func (s *fixture) servedAbove(tenant ids.TenantID, group ids.GroupID, past stamp.Timestamp) {
	s.t.Helper()
	switch g := s.GroupOf(tenant); {
	case g == nil || g.ID != group || g.Primary == "" || g.Seal.Covers(tenant):
		s.t.Fatalf("tenant %d is in %s; want it served by group %d", tenant, show(g), group)
	case g.Floor < past:
		s.t.Fatalf("tenant %d could go backward: its floor is %d, and it may have had %d", tenant, g.Floor, past)
	}
}

func (s *fixture) sealedIn(tenant ids.TenantID, group ids.GroupID) {
	s.t.Helper()
	if g := s.GroupOf(tenant); g.ID != group || !g.Seal.Covers(tenant) {
		s.t.Fatalf("tenant %d is in %s; want it sealed in group %d", tenant, show(g), group)
	}
}

// unchangedBy demands that act leaves all as it was, but for the position in the log.
func (s *fixture) unchangedBy(what string, act func()) {
	s.t.Helper()
	before, at := s.Snapshot(), s.Applied
	act()
	after := *s.Catalog
	after.Applied = at
	if !bytes.Equal(before, after.Snapshot()) {
		s.t.Fatalf("%s changed the catalog", what)
	}
}

func move(to ids.GroupID, tenants ...ids.TenantID) Operation {
	return Operation{Kind: Move, Tenants: tenants, Target: to}
}

func merge(into ids.GroupID, sources ...ids.GroupID) Operation {
	return Operation{Kind: Merge, Groups: sources, Target: into}
}

func split(group ids.GroupID, tenants ...ids.TenantID) Operation {
	return Operation{Kind: Split, Groups: []ids.GroupID{group}, Tenants: tenants}
}

func handover(to ids.Address, groups ...ids.GroupID) Operation {
	return Operation{Kind: Handover, Groups: groups, Server: to}
}

func remove(tenants ...ids.TenantID) Operation { return Operation{Kind: Delete, Tenants: tenants} }

func create(in ids.GroupID, tenants ...ids.TenantID) Operation {
	return Operation{Kind: Create, Tenants: tenants, Target: in}
}

func forced(op Operation) Operation {
	op.Force = true
	return op
}

func advance(tenant ids.TenantID, to stamp.Timestamp) Operation {
	return Operation{Kind: Advance, Tenants: []ids.TenantID{tenant}, To: to}
}

func zoned(counts ...int) (zones []string) {
	for zone, count := range counts {
		zones = append(zones, slices.Repeat([]string{fmt.Sprint("z", zone)}, count)...)
	}
	return zones
}

func show(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}
