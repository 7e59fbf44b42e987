package report

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/owners"
)

// A whole Status lists every tenant, so most readers get a partial one, of two kinds:
//
//   - An outline has the store, the servers and the failovers, and whatever else its Focus names. It has no problems and
//     no totals, so a member makes it without a look at any other group.
//   - A summary has the problems and the totals too, and the first rows of each long list. It is cut from a whole Status.

// Focus is what an outline includes besides the store and the servers.
type Focus struct {
	Tenant   ids.TenantID // Its group, offset and limit.
	Group    ids.GroupID
	LimitsOf []ids.TenantID
}

// Totals are the figures of a Status that depend on every row of its long lists.
type Totals struct {
	Groups    int                 `json:"groups"`
	Tenants   int                 `json:"tenants"`
	Rate      uint64              `json:"rate"`       // Requests a second.
	Waiting   int                 `json:"waiting"`    // The tenants whose groups have no live primary.
	AtRisk    int                 `json:"at_risk"`    // The groups that have any risk.
	ByRisk    map[Risk]int        `json:"by_risk"`    // The groups that have each risk.
	StandbyOf map[ids.Address]int `json:"standby_of"` // The groups that each server is a standby of.
	Transfers int                 `json:"transfers"`
	Limits    int                 `json:"limits"`
	Furthest  Offset              `json:"furthest"` // The greatest offset. It names no tenant if all have the same.

	MinLead, MaxLead time.Duration `json:"-"` // Of the groups' ceilings.
	OldestTransfer   time.Duration `json:"-"`
}

// digest is what all summaries of a Status need, so that only Diagnose passes over every group.
type digest struct {
	totals Totals
	// The first MaxLines groups of each rank, by ID, that a server is primary of. The empty address stands for any server or none.
	first map[ids.Address][][]*Group
}

func (r Status) newDigest() digest {
	t := Totals{Groups: len(r.Groups), Transfers: len(r.Transfers), Limits: len(r.Limits), Furthest: r.furthestOffset(), ByRisk: map[Risk]int{}, StandbyOf: map[ids.Address]int{}}
	first := map[ids.Address][][]*Group{}
	keep := func(server ids.Address, g *Group) {
		byRank := first[server]
		if byRank == nil {
			byRank = make([][]*Group, len(Risks)+1)
			first[server] = byRank
		}
		if rank := g.rank(); len(byRank[rank]) < MaxLines {
			byRank[rank] = append(byRank[rank], g)
		}
	}
	for i := range r.Groups {
		g := &r.Groups[i]
		if i == 0 {
			t.MinLead, t.MaxLead = g.Lead(), g.Lead()
		}
		t.add(g)
		keep("", g)
		if g.Primary != "" {
			keep(g.Primary, g)
		}
	}
	for _, transfer := range r.Transfers {
		t.OldestTransfer = max(t.OldestTransfer, transfer.Age())
	}
	return digest{t, first}
}

func (t *Totals) add(g *Group) {
	t.Tenants, t.Rate = t.Tenants+g.Size(), t.Rate+g.Rate
	t.MinLead, t.MaxLead = min(t.MinLead, g.Lead()), max(t.MaxLead, g.Lead())
	for _, member := range g.Members {
		if member != g.Primary {
			t.StandbyOf[member]++
		}
	}
	for _, risk := range g.Risks {
		t.ByRisk[risk]++
		if risk == NoPrimary {
			t.Waiting += g.Size()
		}
	}
	t.AtRisk += min(len(g.Risks), 1)
}

// Totals returns the figures of the whole cluster. The status must not be an outline.
func (r Status) Totals() Totals {
	if r.Whole != nil {
		return *r.Whole
	}
	return r.digested().totals
}

func (r Status) digested() digest {
	if r.digest != nil {
		return *r.digest
	}
	return r.newDigest() // The status has come as JSON.
}

// Summary returns the part of a whole status that fits on a screen. Its groups are the worst, with no tenants. With a
// server, the groups and the transfers are only that server's.
func (r Status) Summary(server ids.Address) Status {
	d, s := r.digested(), r
	worst := slices.Concat(d.first[server]...)
	s.Partial, s.Whole, s.digest = true, &d.totals, nil
	s.Groups = List(head(worst, MaxLines), (*Group).WithoutTenants)
	s.Offsets, s.Limits, s.Transfers = []Offset{}, head(r.Limits, maxNamed), head(r.Transfers, MaxRows)
	if server != "" {
		s.Transfers = r.transfersOf(server)
	}
	return s
}

// Narrow returns a whole status with only the groups of a subject, which is a group or a server. The zero Subject has all groups.
func (r Status) Narrow(to Subject) Status {
	if to == (Subject{}) {
		return r
	}
	s := r.Summary(to.Server)
	if to.Group == 0 {
		s.Groups, s.Offsets = where(r.Groups, func(g Group) bool { return g.Primary == to.Server }), r.Offsets
		return s
	}
	g := r.group(to.Group)
	s.Groups = where([]Group{g}, func(g Group) bool { return g.ID != 0 })
	s.Offsets = where(r.Offsets, func(o Offset) bool { return g.Has(o.Tenant) })
	return s
}

// group returns a group of a whole status, or the zero Group.
func (r Status) group(id ids.GroupID) Group {
	return findSorted(r.Groups, id, func(g Group) ids.GroupID { return g.ID })
}

// transfersOf returns the transfers of a whole status that concern a server, or a group that it is primary of.
func (r Status) transfersOf(server ids.Address) []Transfer {
	return where(r.Transfers, func(t Transfer) bool {
		return t.Server == server || r.group(t.Source).Primary == server || r.group(t.Target).Primary == server
	})
}

// WithoutTenants returns the group with the number of its tenants in place of their IDs.
func (g Group) WithoutTenants() Group {
	g.Tenants, g.Unlisted, g.Packed = []ids.TenantID{}, g.Size(), owners.List{}
	return g
}

// Unpacked returns a group of a whole status with its tenants spelled out.
func (g Group) Unpacked() Group {
	g.Tenants, g.Unlisted, g.Packed = OrEmpty(g.List().Slice()), 0, owners.List{}
	return g
}

// List returns the tenants of a group of a whole status, packed or not.
func (g Group) List() owners.List {
	if g.Packed.Len() > 0 {
		return g.Packed
	}
	return owners.ListOf(g.Tenants)
}

// Size returns the number of the group's tenants.
func (g Group) Size() int { return len(g.Tenants) + g.Unlisted }

// Has reports whether the group lists a tenant.
func (g Group) Has(tenant ids.TenantID) bool { return g.List().Has(tenant) }

// head returns the first items of a list, up to so many.
func head[T any](items []T, most int) []T { return items[:min(len(items), most)] }
