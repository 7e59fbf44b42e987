package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// refuses demands that an operation is refused at once, and that no record or transfer comes of it.
func (s *fixture) refuses(op Operation, mention string) {
	s.t.Helper()
	changed, queued := s.Changed, len(s.Transfers)
	if err := s.outcome(s.ask(op)).Err; err == nil || !strings.Contains(err.Error(), mention) {
		s.t.Fatalf("the %s ended with %v; want a mention of %q", op.Kind, err, mention)
	}
	if s.Changed != changed || len(s.Transfers) != queued {
		s.t.Fatalf("the %s was refused, but changed the catalog", op.Kind)
	}
}

// Each deleted tenant of a group that was ahead once left a record, until the snapshot could not be loaded.
func TestTenantsThatComeAndGoLeaveNothingBehind(t *testing.T) {
	s := small(t)
	s.kept = nil                                              // The next line is in no log.
	s.keepPast(span[ids.TenantID](1<<41, maxDeletions), dawn) // So that each further record must displace one.
	var sizes []int
	for round := range ids.TenantID(20) {
		tenants := span(1<<40+round*1000, 1000)
		s.do(create(1, tenants...))
		s.countFlatOut(1)
		s.do(remove(tenants...))
		s.History = History{} // It has a bound of its own, which these few rounds do not reach.
		sizes = append(sizes, len(s.Snapshot()))
	}
	if grown := sizes[len(sizes)-1] - sizes[0]; grown > 100 { // Revisions take more bytes as they rise.
		t.Errorf("the snapshot grew by %d bytes: %v", grown, sizes)
	}
}

func TestAdvancedTenantsThatComeAndGoMeetALimit(t *testing.T) {
	s := smallAt(t, version.ArchivedOffsets-1)
	s.apply = s.Apply
	above := func(tenants ...ids.TenantID) Operation {
		return Operation{Kind: Create, Tenants: tenants, To: dawn + hour}
	}
	tenants := span[ids.TenantID](100, MaxOffsets-len(s.Offsets))
	s.do(above(tenants...))
	s.do(remove(tenants...))
	s.refuses(above(99), "deleted ones included")
	s.do(above(100)) // It has its record already.
}

// In each case the first command is accepted, and waits for its fence. The second would fit if the first were not there.
func TestCommandsSideBySideCannotPassAGroupsLimit(t *testing.T) {
	base := formed(t, "", "", "")
	base.apply = base.Apply
	base.do(Operation{Kind: Init, Initial: Initial{Groups: 5, Tenants: 10}})
	for first := ids.TenantID(100); len(base.Tenants(1)) < MaxGroupTenants-4; first += MaxCommandTenants {
		base.do(create(1, span(first, min(MaxCommandTenants, MaxGroupTenants-4-len(base.Tenants(1))))...))
	}
	for _, c := range [][2]Operation{
		{merge(1, 2, 3), create(1, 50)},
		{merge(1, 2, 3), move(1, 4)},
		{move(1, 4), merge(1, 2, 3)},
		{move(1, 2, 3), move(1, 4, 5, 9)},
		{move(2, 4), merge(1, 2, 3)},
		{merge(2, 4), merge(1, 2, 3)},
	} {
		s := base.clone(t)
		first := s.ask(c[0])
		s.refuses(c[1], "over 250000 tenants")
		s.settle()
		s.succeeded(first)
	}

	s := base.clone(t)
	first := s.ask(merge(1, 2, 3))
	s.do(create(0, 50, 51, 52, 53)) // They must not go to a group that is joining group 1.
	s.succeeded(first)
}

func TestSplitsSideBySideCannotPassTheLimitOnGroups(t *testing.T) {
	s := large(t, 1, 0)
	first := s.ask(split(fullGroup, firstTenant))
	s.refuses(split(plainGroup, s.Tenants(plainGroup)[0]), "100000 groups at most")
	s.settle()
	s.succeeded(first)
}

func TestDrainOfMoreGroupsThanOneCommandChangesGoesOnUntilItIsDone(t *testing.T) {
	s := formedAt(t, version.CarriedCommands-1, "", "") // See TestAbandonedDrainOfManyGroupsIsFinished.
	s.apply = s.Apply
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 2 * (MaxCommandGroups + 1)}})
	drain := Operation{Kind: Drain, Server: "s1", ID: 5}
	request := s.ask(drain)
	s.settle()
	if !s.isBusy(request) || s.Leads("s1") != 1 {
		t.Fatalf("the first round ended with %s, and left %d groups; want it busy, with 1", show(s.outcomes[request]), s.Leads("s1"))
	}
	s.do(drain)
	if s.Leads("s1") != 0 {
		t.Errorf("the drain succeeded, and left %d groups", s.Leads("s1"))
	}
}

// sizedCommand makes an operation of some kind, with sizes at or near the limits, from four bytes.
func (s *fixture) sizedCommand(kind, tenantsSize, groupsSize, place byte) Operation {
	near := func(choice byte, limit int) int {
		return []int{1, 2, 3, limit / 2, limit - 1, limit, limit + 1}[choice%7]
	}
	places := []ids.GroupID{fullGroup, roomyGroup, emptyGroup, plainGroup, plainGroup + MaxCommandGroups, plainGroup + 2*MaxCommandGroups}
	source, target := places[place%6], places[place/6%6]
	groups := span(source, near(groupsSize, MaxCommandGroups))
	count := near(tenantsSize, MaxCommandTenants)
	tenants, server := s.scattered(groups, count), longName(int(place%32))
	ops := []Operation{
		create(target, span(newTenant+ids.TenantID(place%2)*MaxTenants, count)...),
		create(0, span(newTenant+2*MaxTenants, count)...),
		forced(Operation{Kind: Create, Tenants: span(newTenant+3*MaxTenants, count), To: dawn + hour}),
		forced(Operation{Kind: Advance, Tenants: tenants, To: dawn + hour}),
		remove(tenants...),
		move(target, tenants...),
		merge(target, groups...),
		split(source, s.scattered(groups[:1], count)...),
		handover(server, groups...),
		{Kind: Drain, Server: server},
		{Kind: Unpin, Groups: groups},
	}
	return ops[int(kind)%len(ops)]
}

// Every five bytes of input are one command, and whether the servers confirm their seals before the next.
func FuzzLargestCommands(f *testing.F) {
	const maxCommands = 8
	base := large(f, 2, MaxCommandTenants)
	f.Add([]byte{5, 5, 5, 9, 0, 6, 0, 1, 10, 0, 0, 0, 0, 6, 0, 2, 5, 0, 0, 2, 7, 5, 0, 0, 0, 9, 0, 0, 1, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		s := base.clone(t)
		var accepted []RequestID
		for input = input[:min(len(input), 5*maxCommands)]; len(input) >= 5; input = input[5:] {
			idle, changed := len(s.Transfers) == 0, s.Changed
			request := s.ask(s.sizedCommand(input[0], input[1], input[2], input[3]))
			switch outcomes := s.outcomes[request]; {
			case len(outcomes) == 0:
				accepted = append(accepted, request)
			case outcomes[0].Err != nil && !outcomes[0].Err.Busy && idle && (s.Changed != changed || len(s.Transfers) > 0):
				t.Fatalf("a command changed the catalog, though it was refused: %v", outcomes[0].Err)
			}
			if len(s.Transfers) > maxTransfers {
				t.Fatalf("%d transfers are queued", len(s.Transfers))
			}
			switch input[4] % 3 {
			case 1:
				s.confirm(longName(int(input[4]) % busyServers))
			case 2:
				s.settle()
			}
		}
		s.settle()
		for _, request := range accepted {
			if err := s.outcome(request).Err; err != nil && !err.Busy {
				t.Errorf("a command was accepted, and failed in a healthy cluster: %v", err)
			}
		}
		if err := s.Verify(); err != nil {
			t.Fatal(err)
		}
	})
}

// BenchmarkLongestEntry reports the longest that one entry of a command holds up a store member, and a server.
func BenchmarkLongestEntry(b *testing.B) {
	base := large(b, 1, MaxCommandTenants)
	most := span(plainGroup, MaxCommandGroups)
	scattered, fresh := base.scattered(most, MaxCommandTenants), span(newTenant, MaxCommandTenants)
	do := func(op Operation) func(*fixture) { return func(s *fixture) { s.do(op) } }
	for _, c := range []struct {
		name string
		act  func(*fixture)
	}{
		{"create", do(create(0, fresh...))},
		{"create above", do(Operation{Kind: Create, Tenants: fresh, To: dawn + hour})},
		{"advance", do(Operation{Kind: Advance, Tenants: scattered, To: dawn + hour})},
		{"delete", do(remove(scattered...))},
		{"move", do(move(roomyGroup, scattered...))},
		{"split", do(split(fullGroup, span(firstTenant, MaxCommandTenants)...))},
		{"merge many", do(merge(emptyGroup, most...))},
		{"merge full", do(merge(emptyGroup, fullGroup))},
		{"handover", do(handover(longName(busyServers), most...))},
		{"drain", do(Operation{Kind: Drain, Server: longName(0)})},
		{"limit", do(limit(view.Rates{Values: 1}, scattered...))},
		{"unpin", do(Operation{Kind: Unpin, Groups: most})},
		{"full queue", func(s *fixture) { s.fillQueue(plainGroup); s.settle() }},
		{"balancer beside a full queue", func(s *fixture) {
			s.fillQueue(plainGroup)
			var round []Operation
			for _, id := range span(firstGroup+50_000, 1360) {
				round = append(round, Operation{Kind: Assign, Groups: []ids.GroupID{id}, Members: s.Groups[id].Members[:2]})
			}
			s.ask(round...)
		}},
		{"failover", func(s *fixture) { s.kill(longName(0)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var member, server time.Duration
			for b.Loop() {
				s, followed := base.clone(b), base.clone(b).View
				s.apply = func(at ids.Position, cmd *Command) Result {
					entry := codec.Encode(cmd)
					began := time.Now()
					_ = codec.Decode(entry, new(Command))
					result := s.Apply(at, cmd)
					sent := codec.Encode(result.Delta)
					member, began = max(member, time.Since(began)), time.Now()
					var delta view.Delta
					_ = codec.Decode(sent, &delta)
					followed.Follow(&delta)
					server = max(server, time.Since(began))
					return result
				}
				c.act(s)
			}
			b.ReportMetric(float64(member.Milliseconds()), "member-ms")
			b.ReportMetric(float64(server.Milliseconds()), "server-ms")
		})
	}
}
