package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Report is a cluster's status together with a diagnosis of its problems. `tso status`, the status page and the
// metrics all show a Report. In JSON, IDs are numbers, timestamps are decimal strings, and a list is never null.
type Report struct {
	Problems       []string    `json:"problems"`
	Store          Store       `json:"store"`
	Servers        []Server    `json:"servers"`
	Groups         []Group     `json:"groups"`
	Transfers      []Transfer  `json:"transfers"`
	Offsets        []Offset    `json:"offsets"`
	LeastOffsetMS  uint64      `json:"least_offset_ms"`
	Limits         []Limit     `json:"limits"`
	Throttled      []Throttled `json:"throttled"`
	BalancerPaused bool        `json:"balancer_paused"`
	Failovers      []Failover  `json:"failovers"` // Newest first.
	FailoverCount  uint64      `json:"failover_count"`

	Samples []*tsov1.Sample `json:"-"`
}

// Store is the metadata store in a Report.
type Store struct {
	Cluster  string    `json:"cluster"`
	Reporter string    `json:"reporter"` // The member that produced the status.
	Leader   string    `json:"leader"`
	Members  []Member  `json:"members"`
	Revision uint64    `json:"revision"`
	LeaseMS  int64     `json:"lease_ms"`
	Time     time.Time `json:"time"`
	// MemberChange says what an operator's change of members is waiting for, if one is.
	MemberChange string `json:"member_change,omitempty"`
	// Witnesses maps each process that the store is waiting on to what that process remembers.
	Witnesses map[string]string `json:"witnesses,omitempty"`

	ClusterVersion uint32 `json:"cluster_version"`

	// The reporter's own clock offset and latest disk write time.
	ClockOffset time.Duration `json:"-"`
	SaveTime    time.Duration `json:"-"`
}

// Member is a store member in a Report.
type Member struct {
	Address   string `json:"address"`
	Voter     bool   `json:"voter"`
	Reachable bool   `json:"reachable"`
	State     string `json:"state"`
	Build
}

// Server is a timestamp server in a Report.
type Server struct {
	Address   string `json:"address"`
	Zone      string `json:"zone"`
	Alive     bool   `json:"alive"`
	Primaries uint32 `json:"primaries"`
	Draining  bool   `json:"draining"`
	Rate      uint64 `json:"rate"` // Requests a second.
	Ready     bool   `json:"ready"`
	SilenceMS int64  `json:"silence_ms"` // The time since the server's last lease renewal.
	LeaseMS   int64  `json:"lease_ms"`
	Build
}

// Group is a tenant group in a Report.
type Group struct {
	ID      uint64   `json:"id"`
	Primary string   `json:"primary"`
	Members []string `json:"members"`
	Ceiling uint64   `json:"ceiling,string"`
	Tenants []uint64 `json:"tenants"`
	Epoch   uint64   `json:"epoch"`
	Pinned  bool     `json:"pinned"`
	Rate    uint64   `json:"rate"`
	LeadMS  int64    `json:"lead_ms"` // How far the ceiling is ahead of real time.
	Risks   []Risk   `json:"risks"`
}

// Offset is an advanced tenant in a Report. The tenant's timestamps are its group's values plus the offset.
type Offset struct {
	Tenant    uint64 `json:"tenant"`
	OffsetMS  uint64 `json:"offset_ms"`
	Advancing bool   `json:"advancing"` // A further advance waits for every store member.
	Suspended bool   `json:"suspended"` // The tenant is not served until that advance completes.
}

// Transfer is an unfinished transfer in a Report, or a planned one.
type Transfer struct {
	Kind    string   `json:"kind"`
	Source  uint64   `json:"source"`
	Target  uint64   `json:"target"`
	State   string   `json:"state"` // "queued" or "sealed".
	Tenants []uint64 `json:"tenants"`
	Server  string   `json:"server"`
	Members []string `json:"members,omitempty"`
	AgeMS   int64    `json:"age_ms"`
}

// Failover is a recent failover in a Report.
type Failover struct {
	Server string    `json:"server"`
	Groups uint32    `json:"groups"`
	Vacant uint32    `json:"vacant"` // Groups that had no live standby.
	Began  time.Time `json:"began"`
	TookMS int64     `json:"took_ms"`
}

// NewReport diagnoses a status.
func NewReport(p *tsov1.StatusResponse) Report {
	store, alive := p.GetStore(), map[string]bool{}
	now, witnesses := store.GetUnixMs(), map[string]string{}
	for _, w := range store.GetWitnesses() {
		witnesses[w.Address] = w.Remembers
	}
	r := Report{
		Store: Store{
			Cluster: fmt.Sprintf("%016x", store.GetCluster()), Reporter: store.GetReporter(), Leader: store.GetLeader(),
			Revision: store.GetRevision(), LeaseMS: store.GetLeaseMs(), Time: time.UnixMilli(now).UTC(), MemberChange: store.GetMemberChange(),
			ClockOffset: time.Duration(store.GetClockOffsetMs()) * time.Millisecond, SaveTime: time.Duration(store.GetSaveUs()) * time.Microsecond,
			Members: list(store.GetMembers(), func(m *tsov1.Member) Member {
				return Member{m.Address, m.Voter, m.Reachable, memberState(m, store.Leader), buildOf(m.Build)}
			}),
			ClusterVersion: store.GetClusterVersion(), Witnesses: witnesses,
		},
		Transfers:      Transfers(p.Transfers),
		BalancerPaused: p.BalancerPaused,
		FailoverCount:  p.FailoverCount,
		Samples:        p.Samples,
	}
	r.Limits, r.Throttled = limitsOf(p), throttledOf(p)
	r.LeastOffsetMS = p.LeastOffsetMs
	r.Offsets = list(p.Offsets, func(o *tsov1.Offset) Offset { return Offset{o.Tenant, o.OffsetMs, o.Advancing, o.Suspended} })
	r.Servers = list(p.Servers, func(s *tsov1.Server) Server {
		alive[s.Address] = s.Alive
		return Server{s.Address, s.Zone, s.Alive, s.Primaries, s.Draining, s.Rate, s.Ready, s.SilenceMs, s.LeaseMs, buildOf(s.Build)}
	})
	r.Groups = list(p.Groups, func(g *tsov1.Group) Group {
		lead := stamp.Timestamp(g.Ceiling).Time().UnixMilli() - now
		group := Group{g.Id, g.Primary, orEmpty(g.Members), g.Ceiling, orEmpty(g.Tenants), g.Epoch, g.Pinned, g.Rate, lead, nil}
		group.Risks = assess(group, alive)
		return group
	})
	for i, t := range p.Transfers {
		r.Transfers[i].AgeMS = max(now-t.QueuedUnixMs, 0)
	}
	r.Failovers = list(p.Failovers, func(f *tsov1.Failover) Failover {
		return Failover{f.Server, f.Groups, f.Vacant, time.UnixMilli(f.BeganUnixMs).UTC(), f.TookMs}
	})
	slices.Reverse(r.Failovers)
	if r.Store.Leader != "" && r.Store.Leader != r.Store.Reporter {
		r.Problems = append(r.Problems, fmt.Sprintf("The store's leader did not answer, so this is only what %s last knew.", r.Store.Reporter))
	}
	r.Problems = orEmpty(append(r.Problems, r.Faults()...))
	return r
}

// MemberStates are the values of Member.State.
var MemberStates = []string{"unreachable", "unproven", "leader", "voter"}

func memberState(m *tsov1.Member, leader string) string {
	switch {
	case m.Joining:
		return "joining"
	case m.Leaving:
		return "leaving"
	case !m.Reachable:
		return "unreachable"
	case !m.Voter:
		return "unproven"
	case m.Address == leader:
		return "leader"
	}
	return "voter"
}

// Totals returns the number of tenants, and their requests a second.
func (r Report) Totals() (tenants int, rate uint64) {
	for _, g := range r.Groups {
		tenants += len(g.Tenants)
		rate += g.Rate
	}
	return tenants, rate
}

// OffsetOf returns the offset of any tenant, advanced or not.
func (r Report) OffsetOf(tenant uint64) Offset {
	at, found := slices.BinarySearchFunc(r.Offsets, tenant, func(o Offset, tenant uint64) int { return cmp.Compare(o.Tenant, tenant) })
	if found {
		return r.Offsets[at]
	}
	return Offset{Tenant: tenant, OffsetMS: r.LeastOffsetMS}
}

// CeilingOf returns the highest timestamp that a tenant can have been given so far, or zero if there is no such tenant.
func (r Report) CeilingOf(tenant uint64) uint64 {
	for _, g := range r.Groups {
		if _, found := slices.BinarySearch(g.Tenants, tenant); found {
			return g.Ceiling + r.OffsetOf(tenant).OffsetMS*uint64(stamp.Millisecond)
		}
	}
	return 0
}

// ServerStates are the values of Server.State, worst first.
var ServerStates = []string{"down", "unready", "drained", "alive"}

// State returns one of ServerStates.
func (s Server) State() string {
	switch {
	case !s.Alive:
		return "down"
	case !s.Ready:
		return "unready"
	case s.Draining:
		return "drained"
	}
	return "alive"
}

// Standbys returns the members other than the primary.
func (g Group) Standbys() []string {
	return slices.DeleteFunc(slices.Clone(g.Members), func(m string) bool { return m == g.Primary })
}

const centuryMS = 100 * 365 * 24 * 3600 * 1000

// Lead returns how far the ceiling is ahead of real time. The result is capped at a century, because a wrong clock
// could otherwise overflow a Duration.
func (g Group) Lead() time.Duration {
	return time.Duration(min(g.LeadMS, centuryMS)) * time.Millisecond
}

// WorstFirst returns the groups in the order that an operator should look at them.
func WorstFirst(groups []Group) []Group {
	rank := func(g Group) int {
		if len(g.Risks) == 0 {
			return len(Risks)
		}
		return slices.Index(Risks, g.Risks[0])
	}
	return slices.SortedStableFunc(slices.Values(groups), func(a, b Group) int { return cmp.Compare(rank(a), rank(b)) })
}

// Transfers converts the Admin service's transfers to a Report's.
func Transfers(transfers []*tsov1.Transfer) []Transfer {
	return list(transfers, func(t *tsov1.Transfer) Transfer {
		state := "queued"
		if t.Sealed {
			state = "sealed"
		}
		return Transfer{t.Kind, t.Source, t.Target, state, orEmpty(t.Tenants), t.Server, t.Members, 0}
	})
}

// Age is the time since the transfer was asked for.
func (t Transfer) Age() time.Duration { return time.Duration(t.AgeMS) * time.Millisecond }

func (t Transfer) String() string {
	what := fmt.Sprintf("group %d", t.Source)
	if len(t.Tenants) > 0 {
		what = fmt.Sprintf("%s of %s", Some("tenant", t.Tenants), what)
	}
	switch {
	case t.Target != 0:
		return fmt.Sprintf("%s %s into group %d", t.Kind, what, t.Target)
	case t.Kind == "assign":
		return fmt.Sprintf("assign %s to %s", what, abridge(t.Members))
	case t.Kind == "drain":
		return fmt.Sprintf("drain %s from %s", what, t.Server)
	case t.Server != "":
		return fmt.Sprintf("%s of %s to %s", t.Kind, what, t.Server)
	}
	return t.Kind + " " + what
}

// list maps a slice, and never returns nil.
func list[To, From any](from []From, each func(From) To) []To {
	return orEmpty(convert.Each(from, each))
}

// orEmpty replaces a nil slice with an empty one, which JSON encodes as [] instead of null.
func orEmpty[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
