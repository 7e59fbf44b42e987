package store

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/survey"
	"github.com/ledgerline/tso/internal/core/view"
)

func runAtOnce(event func(clock.Instant)) { event(1) }

// complete applies an operation to a member's catalog, and has the primaries confirm its seals.
func complete(m *Member, op catalog.Operation) {
	c := m.catalog
	apply := func(command catalog.Command) {
		command.Time = stamp.Second
		if d := c.Apply(ids.Position{Term: 1, Revision: c.Applied.Revision + 1}, &command).Delta; d != nil {
			m.publish(d)
		}
	}
	apply(catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}})
	for range len(c.Transfers) {
		if len(c.Transfers) > 0 {
			g := c.Groups[c.Transfers[0].Source]
			apply(catalog.Command{Proposal: &catalog.Proposal{Server: g.Primary, Incarnation: c.Servers[g.Primary].Incarnation, Fenced: g.Seal.Revision}})
		}
	}
}

func TestStatusIsOfOneMomentThoughEntriesAreAppliedBetweenItsEvents(t *testing.T) {
	const groups, tenants = 4 * survey.RowsPerEvent, 40 * survey.RowsPerEvent
	m, random := sized(t, catalog.Initial{Groups: groups, Tenants: tenants}), rand.New(rand.NewPCG(1, 2))
	change := func() {
		some, target := []ids.TenantID{1 + ids.TenantID(random.IntN(tenants))}, 1+ids.GroupID(random.IntN(groups))
		source := []ids.GroupID{m.catalog.Owners.Of(some[0])}
		ops := []catalog.Operation{
			{Kind: catalog.Move, Tenants: some, Target: target},
			{Kind: catalog.Merge, Groups: source, Target: target},
			{Kind: catalog.Split, Groups: source, Tenants: some},
			{Kind: catalog.Delete, Tenants: some},
			{Kind: catalog.Create, Tenants: []ids.TenantID{tenants + some[0]}},
			{Kind: catalog.Limit, Tenants: some, Rates: view.Rates{Requests: 5}},
		}
		complete(m, ops[random.IntN(len(ops))])
	}
	for round := range 40 {
		events := 0
		got := m.Status(func(event func(clock.Instant)) {
			change()
			if events++; round%10 == 0 && events == 8 { // A snapshot arrives.
				stateMachine{m}.CatalogReplaced(assert.Must(catalog.Load(m.catalog.Snapshot())))
			}
			event(1)
		})
		want := m.Status(runAtOnce)
		if !reflect.DeepEqual(got, want) || got.Totals().Tenants != m.catalog.Owners.Len() {
			t.Fatalf("in round %d the status has %+v; want %+v, and %d tenants", round, got.Totals().Tenants, want.Totals().Tenants, m.catalog.Owners.Len())
		}
	}
	if c := m.catalog; len(c.Merges) < 20 || c.LastGroup < groups+20 || len(c.Transfers) > 0 || len(m.surveys) > 0 {
		t.Errorf("%d merges and %d splits were made; %d transfers and %d surveys are left", len(c.Merges), c.LastGroup-groups, len(c.Transfers), len(m.surveys))
	}
}

func TestAnOutlineDescribesItsSubjectAsTheWholeStatusDoes(t *testing.T) {
	m := fullSized(t)
	complete(m, catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{7, 8, 9}, Rates: view.Rates{Requests: 5}})
	m.catalog.Offsets[7] = view.Offset{InUse: stamp.Second}
	whole := m.Status(runAtOnce)
	whole.Groups = report.List(whole.Groups, report.Group.Unpacked)
	for _, subject := range []report.Subject{{Tenant: 7}, {Tenant: 10}, {Tenant: 50_000}, {Group: 7}, {Group: 5000}} {
		outline := m.Outline(runAtOnce, report.Focus{Tenant: subject.Tenant, Group: subject.Group})
		got, gotErr := outline.Detail(subject)
		want, wantErr := whole.Detail(subject)
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotErr, wantErr) || len(outline.Groups) > 1 {
			t.Errorf("an outline of %d groups gives %+v, %v; want %+v, %v", len(outline.Groups), got, gotErr, want, wantErr)
		}
	}
	if limits := m.Outline(runAtOnce, report.Focus{LimitsOf: []ids.TenantID{10, 9, 8}}).Limits; !reflect.DeepEqual(limits, whole.Limits[1:]) {
		t.Errorf("the limits are %v; want %v", limits, whole.Limits[1:])
	}
}
