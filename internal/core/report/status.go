// Package report describes a cluster to its operators. A store member fills in a Status or an Activity, and that same
// value reaches `tso status`, the status page and the metrics. The Admin service carries it as JSON, in which IDs are
// numbers, timestamps are decimal strings, and a list is never null.
//
// Start reading at Status. problems.go says what counts as wrong, text.go formats a Status for a person, and partial.go
// cuts one down to what a reader needs.
package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/owners"
)

// Status is the cluster as one store member sees it. A field marked "derived" is filled in by Diagnose.
type Status struct {
	Problems       []string    `json:"problems"` // Derived: what is wrong, and what to do about it.
	Store          Store       `json:"store"`
	Servers        []Server    `json:"servers"`
	Groups         []Group     `json:"groups"`
	Transfers      []Transfer  `json:"transfers"` // Those that have not ended, oldest first.
	Offsets        []Offset    `json:"offsets"`
	LeastOffsetMS  uint64      `json:"least_offset_ms"` // The offset of every other tenant. Only a restore sets it.
	Limits         []Limit     `json:"limits"`
	Throttled      []Throttled `json:"throttled"`
	BalancerPaused bool        `json:"balancer_paused"`
	Failovers      []Failover  `json:"failovers"`      // Those that the history still holds, newest first.
	FailoverCount  uint64      `json:"failover_count"` // Since the cluster formed.

	// The requests a second whose clients are in their primary's zone, and in another. Some clients' zones may be unknown.
	SameZoneRate  uint64 `json:"same_zone_rate"`
	CrossZoneRate uint64 `json:"cross_zone_rate"`

	// Cells are the others. If there are any, CellID and CellName are this one's, as in Cell.
	Cells    []Cell `json:"cells,omitempty"`
	CellID   string `json:"cell_id,omitempty"`
	CellName string `json:"cell_name,omitempty"`
	// Withholding says that the cluster has been restored, and serves none of its Withheld tenants until other cells have answered.
	Withholding bool `json:"withholding,omitempty"`
	Withheld    int  `json:"withheld,omitempty"`
	Due         int  `json:"due,omitempty"` // Tenants whose moves are known here, and that have yet to be created or dropped.

	// NotServing says why the store does not know all its tenants yet or, in an outline of one tenant, that one.
	NotServing string `json:"not_serving,omitempty"`

	// Unconfirmed says that no leader answered the operator's client, so that this is only what one member last knew.
	Unconfirmed bool `json:"unconfirmed,omitempty"`

	// DeletedAt is when the tenant that an outline was asked for was deleted, if the store remembers that.
	DeletedAt stamp.Timestamp `json:"deleted_at,omitempty,string"`
	// Elsewhere words where that tenant is, if it has moved to another cell.
	Elsewhere string `json:"elsewhere,omitempty"`

	Partial bool    `json:"partial,omitempty"` // Some lists are cut short: see partial.go.
	Whole   *Totals `json:"totals,omitempty"`  // Of the whole status that this one was cut from.

	digest *digest // Derived.
}

// WhyNotServing is NotServing, for a status that may come from release 0.4.0.
func (r Status) WhyNotServing() string { return cmp.Or(r.NotServing, r.WithholdingProblem()) }

// Caveat is what a reader of an Unconfirmed status must be told.
func (r Status) Caveat() string {
	return fmt.Sprintf("The store's leader did not answer, so this is only what %s last knew.", r.Store.Reporter)
}

// Store is the metadata store in a Status.
type Store struct {
	Cluster  string       `json:"cluster"`  // The cluster's ID, in hexadecimal.
	Reporter ids.Address  `json:"reporter"` // The member that produced the status.
	Leader   ids.Address  `json:"leader"`   // Empty while there is none.
	Members  []Member     `json:"members"`
	Revision ids.Revision `json:"revision"`
	LeaseMS  int64        `json:"lease_ms"` // The longest that a live server has last asked for, or the cap if none is live.
	Time     time.Time    `json:"time"`     // By a majority of the members' clocks or, without one, by the reporter's.
	// Enough is how many members make a majority, for which a vacant seat counts as a dead member.
	Enough int `json:"enough"`
	// Strict says that the reporter would wait for every member before a restart.
	Strict      bool `json:"strict"`
	TrustClocks bool `json:"trust_clocks"` // Always false. Release 0.1.0 had such a flag.
	// Waiting says why the reporter is not serving, if it is not.
	Waiting string `json:"waiting,omitempty"`
	// Outsider says that the reporter has been removed, or not added yet. It then knows nothing of the store's health.
	Outsider bool `json:"outsider,omitempty"`
	// MemberChange says what an operator's change of members is waiting for, if one is.
	MemberChange string `json:"member_change,omitempty"`
	// Witnesses maps each process that the store is waiting on to what that process remembers.
	Witnesses map[ids.Address]string `json:"witnesses,omitempty"`
	// ReplacedBy is the ID of a cluster whose members say that it was restored in place of this one.
	ReplacedBy string `json:"replaced_by,omitempty"`
	// Ancestry is the IDs of all the clusters that are known to have had this one's tenants before it.
	Ancestry []string `json:"ancestry,omitempty"`
	// FounderUnknown says that Ancestry may be incomplete, as it is after a restore below cluster version 4.
	FounderUnknown bool `json:"founder_unknown,omitempty"`
	// Recollections are listed only while the store has no groups.
	Recollections []Recollection `json:"recollections,omitempty"`
	// UnreadFiles maps each server whose files such a store has yet to read whole to the reason.
	UnreadFiles map[ids.Address]string `json:"unread_files,omitempty"`

	ClusterVersion version.Cluster `json:"cluster_version"`

	ClockOffset time.Duration `json:"-"` // How far the reporter's clock is ahead of Time.
	SaveTime    time.Duration `json:"-"` // How long the reporter's last write took, or the one under way if that is longer.
}

// Member is a store member in a Status.
type Member struct {
	Address       ids.Address `json:"address"`
	Zone          string      `json:"zone"`  // Known once the reporter has heard from the member.
	Voter         bool        `json:"voter"` // Reachable, proven, and counted toward majorities.
	Reachable     bool        `json:"reachable"`
	State         string      `json:"state"`                   // One of MemberStates, "joining" or "leaving".
	CannotSave    bool        `json:"cannot_save,omitempty"`   // Reachable, but a save has been stuck for seconds.
	FromMemory    bool        `json:"from_memory,omitempty"`   // It cannot save, and the others let it vote all the same.
	ShortOfRoom   bool        `json:"short_of_room,omitempty"` // Its volume has too little room for the catalog to grow.
	Stalling      bool        `json:"stalling,omitempty"`      // It keeps stalling, far more than the other members.
	LostLog       bool        `json:"lost_log,omitempty"`      // Its log has lately been deleted or changed.
	ClockDiffers  bool        `json:"clock_differs,omitempty"` // Its wall clock is far from the store's time.
	Strict        bool        `json:"strict,omitempty"`        // It runs with --strict.
	version.Build             // Zero if the reporter has not heard from the member.
}

// Server is a timestamp server in a Status.
type Server struct {
	Address   ids.Address `json:"address"`
	Zone      string      `json:"zone"`
	Alive     bool        `json:"alive"`     // Not dismissed, and heard from lately.
	Primaries int         `json:"primaries"` // Derived: how many groups the server is primary of.
	Draining  bool        `json:"draining"`
	Rate      uint64      `json:"rate"`       // Derived: requests a second, over those groups.
	Ready     bool        `json:"ready"`      // Alive, says that it can serve, and keeps up with the catalog.
	SilenceMS int64       `json:"silence_ms"` // The time since the server's last lease renewal.
	LeaseMS   int64       `json:"lease_ms"`   // The length that the server last asked for, or that --lease has fixed.
	// Unheard says that the server is alive only by the word of a majority of the other members.
	Unheard bool `json:"unheard,omitempty"`
	// Resting says that the server is idle, and renews so seldom that its silence may be longer than its lease.
	Resting bool `json:"resting,omitempty"`
	// Trouble, one of Troubles, says that the store keeps load from a server for its stalls or queues. Evidence says why, in words.
	Trouble  string `json:"trouble,omitempty"`
	Evidence string `json:"evidence,omitempty"`
	version.Build
}

// Group is a tenant group in a Status.
type Group struct {
	ID       ids.GroupID     `json:"id"`
	Primary  ids.Address     `json:"primary"` // Empty while there is none.
	Members  []ids.Address   `json:"members"` // The primary and the standbys.
	Ceiling  stamp.Timestamp `json:"ceiling,string"`
	Tenants  []ids.TenantID  `json:"tenants"`                    // Sorted.
	Unlisted int             `json:"unlisted_tenants,omitempty"` // How many tenants a partial status has left out.
	Epoch    ids.Epoch       `json:"epoch"`
	Pinned   bool            `json:"pinned"`
	Rate     uint64          `json:"rate"`    // Requests a second, averaged over some seconds.
	LeadMS   int64           `json:"lead_ms"` // Derived: how far the ceiling is ahead of real time.
	Risks    []Risk          `json:"risks"`   // Derived.

	// Packed has the Unlisted tenants, in the whole status that a member makes. Spelling out millions would cost more than all the rest.
	Packed owners.List `json:"-"`
}

// Offset is an advanced tenant in a Status. The tenant's timestamps are its group's values plus the offset.
type Offset struct {
	Tenant    ids.TenantID `json:"tenant"`
	OffsetMS  uint64       `json:"offset_ms"`
	Advancing bool         `json:"advancing"` // A further advance is announced, and not yet in use.
	Suspended bool         `json:"suspended"` // The tenant is not served until that advance completes. Never from cluster version 3.
}

// Transfer is one group's part in an operation that gives tenants a new issuer. It is unfinished, or only planned.
type Transfer struct {
	Kind    string         `json:"kind"`              // A catalog.Kind.
	Source  ids.GroupID    `json:"source"`            // The group that the tenants are in.
	Target  ids.GroupID    `json:"target"`            // The group that a move or a merge takes them to.
	State   string         `json:"state"`             // "queued", or "sealed" once the source has been told to stop.
	Tenants []ids.TenantID `json:"tenants"`           // Empty means all those of the source.
	Server  ids.Address    `json:"server"`            // The server that a handover goes to, or that a drain empties.
	Members []ids.Address  `json:"members,omitempty"` // Those that an "assign" gives the group.
	AgeMS   int64          `json:"age_ms"`
}

// Failover is the loss of a server that did not hand over its groups.
type Failover struct {
	Server ids.Address `json:"server"`
	Groups int         `json:"groups"`  // How many the server was primary of.
	Vacant int         `json:"vacant"`  // How many of those had no live standby.
	Began  time.Time   `json:"began"`   // When the server was last known to be ready.
	TookMS int64       `json:"took_ms"` // From then until the store's leader proposed the successors.
}

// Diagnose sorts the lists of a whole Status or an outline that a member has filled in, and works out the derived fields.
func (r *Status) Diagnose() {
	r.Servers = sortedBy(r.Servers, func(s Server) ids.Address { return s.Address })
	r.Groups = sortedBy(r.Groups, func(g Group) ids.GroupID { return g.ID })
	r.Offsets = sortedBy(r.Offsets, func(o Offset) ids.TenantID { return o.Tenant })
	r.Limits = sortedBy(r.Limits, func(l Limit) ids.TenantID { return l.Tenant })
	r.Throttled = sortedBy(r.Throttled, func(t Throttled) ids.TenantID { return t.Tenant })
	r.Throttled = slices.CompactFunc(r.Throttled, func(a, b Throttled) bool { return a.Tenant == b.Tenant }) // Several servers may name one.
	r.Store.Members, r.Transfers, r.Failovers = OrEmpty(r.Store.Members), OrEmpty(r.Transfers), OrEmpty(r.Failovers)

	servers, alive := map[ids.Address]*Server{}, map[ids.Address]bool{}
	for i, s := range r.Servers {
		servers[s.Address], alive[s.Address] = &r.Servers[i], s.Alive
	}
	for i := range r.Groups {
		g := &r.Groups[i]
		g.Members, g.Tenants = OrEmpty(g.Members), OrEmpty(g.Tenants)
		g.LeadMS = g.Ceiling.Time().UnixMilli() - r.Store.Time.UnixMilli()
		g.Risks = assess(g, alive)
		if primary := servers[g.Primary]; primary != nil && !r.Partial {
			primary.Primaries++
			primary.Rate += g.Rate
		}
	}
	if !r.Partial {
		r.digest = new(r.newDigest())
		r.Problems = r.problems()
	}
	r.Problems = OrEmpty(r.Problems)
}

func sortedBy[T any, Key cmp.Ordered](items []T, key func(T) Key) []T {
	slices.SortFunc(items, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
	return OrEmpty(items)
}

// findSorted returns the item of a sorted list that has a key, or the zero item.
func findSorted[T any, Key cmp.Ordered](items []T, want Key, key func(T) Key) (item T) {
	if at, found := slices.BinarySearchFunc(items, want, func(item T, want Key) int { return cmp.Compare(key(item), want) }); found {
		item = items[at]
	}
	return item
}

// MemberStates are the states of a member that is neither joining nor leaving.
var MemberStates = []string{"unreachable", "unproven", "leader", "voter"}

// OffsetOf returns the offset of any tenant, advanced or not.
func (r Status) OffsetOf(tenant ids.TenantID) Offset {
	return cmp.Or(findSorted(r.Offsets, tenant, func(o Offset) ids.TenantID { return o.Tenant }), Offset{Tenant: tenant, OffsetMS: r.LeastOffsetMS})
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
func (g Group) Standbys() []ids.Address {
	return slices.DeleteFunc(slices.Clone(g.Members), func(m ids.Address) bool { return m == g.Primary })
}

const centuryMS = 100 * 365 * 24 * 3600 * 1000

// Lead returns how far the ceiling is ahead of real time. The result is capped at a century, because a wrong clock
// could otherwise overflow a Duration.
func (g Group) Lead() time.Duration {
	return time.Duration(min(g.LeadMS, centuryMS)) * time.Millisecond
}

// WorstFirst returns the groups in the order that an operator should look at them.
func WorstFirst(groups []Group) []Group {
	return slices.SortedStableFunc(slices.Values(groups), func(a, b Group) int { return cmp.Compare(a.rank(), b.rank()) })
}

// rank is the place in Risks of the group's worst risk. A group with none comes after all.
func (g Group) rank() int {
	if len(g.Risks) == 0 {
		return len(Risks)
	}
	return slices.Index(Risks, g.Risks[0])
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
		return fmt.Sprintf("assign %s to %s", what, Abridge(t.Members))
	case t.Kind == "drain":
		return fmt.Sprintf("drain %s from %s", what, t.Server)
	case t.Server != "":
		return fmt.Sprintf("%s of %s to %s", t.Kind, what, t.Server)
	}
	return t.Kind + " " + what
}

// List maps a slice, and never returns nil.
func List[To, From any](from []From, each func(From) To) []To {
	to := make([]To, len(from))
	for i, item := range from {
		to[i] = each(item)
	}
	return to
}

// OrEmpty replaces a nil slice with an empty one, which JSON encodes as [] instead of null.
func OrEmpty[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
