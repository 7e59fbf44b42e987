package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
)

// NoGroups is the problem of a cluster that awaits an init or a restore.
const NoGroups = "There are no groups yet. Make them with `tso init` or, if this cluster replaces a lost one, with `tso restore`."

// The alerts in deploy/monitoring use the same thresholds.
const (
	// StuckAfter is the age at which a transfer counts as stuck: thousands of times a transfer's usual duration.
	StuckAfter = 10 * time.Second
	// A ceiling normally leads real time by two to three seconds. A lead below lowLead or above farLead is a risk.
	lowLead = 500 * time.Millisecond
	farLead = time.Minute
)

// Risk is what is wrong with a group.
type Risk string

// The risks, worst first.
const (
	NoPrimary  Risk = "no live primary"
	LowCeiling Risk = "ceiling running out"
	NoStandby  Risk = "no live standby"
	FarAhead   Risk = "far ahead of real time"
	OneStandby Risk = "one live standby" // Not a fault, because the group can still survive a failover.
)

// Risks lists every risk, worst first.
var Risks = []Risk{NoPrimary, LowCeiling, NoStandby, FarAhead, OneStandby}

// assess returns a group's risks, worst first.
func assess(g *Group, alive map[ids.Address]bool) []Risk {
	risks, served, standbys := []Risk{}, alive[g.Primary], 0
	for _, member := range g.Members {
		if member != g.Primary && alive[member] {
			standbys++
		}
	}
	check := func(risk Risk, present bool) {
		if present {
			risks = append(risks, risk)
		}
	}
	check(NoPrimary, !served)
	check(LowCeiling, served && g.Lead() < lowLead)
	check(NoStandby, served && standbys == 0)
	check(FarAhead, g.Lead() > farLead)
	check(OneStandby, served && standbys == 1)
	return risks
}

// AtRisk returns the IDs of the groups that have a risk.
func (r Status) AtRisk(risk Risk) (groups []ids.GroupID) {
	for i := range r.Groups {
		if g := &r.Groups[i]; slices.Contains(g.Risks, risk) {
			groups = append(groups, g.ID)
		}
	}
	return groups
}

// problems returns sentences that say what is wrong and what to do about it. Those that affect tenants come first,
// except that a missing leader precedes them, because the rest of the report may then be stale.
func (r Status) problems() []string {
	if r.Store.Outsider {
		return []string{fmt.Sprintf("%s cannot speak for the store, so ask its members. It says: %s.", r.Store.Reporter, r.Store.Waiting)}
	}
	var p []string
	if r.Store.HeldUpByDisks() {
		p = append(p, r.Store.savingProblem())
	}
	if r.Store.Leader == "" {
		p = append(p, fmt.Sprintf("The store has no leader, so this is only what %s last knew. A majority of members must run and reach each other; if they do, their logs say what they wait for.", r.Store.Reporter))
	}
	if r.Store.ReplacedBy != "" {
		p = append(p, r.Store.replacedProblem())
	}
	if r.Store.Waiting != "" {
		p = append(p, fmt.Sprintf("Store member %s says: %s.", r.Store.Reporter, r.Store.Waiting))
	}
	p = append(p, r.cellProblems()...)
	if r.Store.MemberChange != "" {
		p = append(p, "The "+r.Store.MemberChange+".")
	}
	witnesses := func(copied bool) []ids.Address {
		return pick(slices.Sorted(maps.Keys(r.Store.Witnesses)), func(a ids.Address) (ids.Address, bool) { return a, (r.Store.Witnesses[a] == CopiedDisk) == copied })
	}
	note(&p, "The data directory is a copy at %s. "+VouchForCopies+".", "store member", witnesses(true))
	if r.Store.ReplacedBy == "" {
		note(&p, "The store's disks lack what is remembered by %s. Bring back the disks that have it, or restore a backup; do not `tso init`. See `tso member overrule --help`.",
			"running peer", witnesses(false))
	}
	servers := func(state string) []ids.Address {
		return pick(r.Servers, func(s Server) (ids.Address, bool) { return s.Address, s.State() == state })
	}
	members := func(state string) []ids.Address {
		return pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.State == state })
	}
	cannotSave := pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.CannotSave })
	stalling := pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.Stalling })
	shortOfRoom := pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.ShortOfRoom && !m.CannotSave })
	lostLog := pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.LostLog })
	clockDiffers := pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.ClockDiffers })
	stuck := pick(r.Transfers, func(t Transfer) (ids.GroupID, bool) { return t.Source, t.Age() > StuckAfter })
	remedy := "The balancer replaces one that has been down for 10 s."
	if len(servers("alive")) < 2 {
		remedy = "Start more servers."
	} else if r.BalancerPaused {
		remedy = "`tso balancer resume` replaces those that are down."
	}
	note(&p, "No live primary: %s, with "+Count(r.Totals().Waiting, "tenant")+" waiting. That mends itself within 10 s, given a live server and a majority of the store that can save.", "group", r.AtRisk(NoPrimary))
	note(&p, "Ceiling running out: %s. Either the primary cannot reach the store's leader, so check the network and DNS; or the store is not saving, so check its disks.", "group", r.AtRisk(LowCeiling))
	note(&p, "Stuck in a transfer: %s. It waits for a server that is down, or for the store to save.", "group", stuck)
	note(&p, "Down: %s. If it is running, the store does not hear it: check the network and DNS. If not, restart it with `tso serve`.", "server", servers("down"))
	note(&p, "Not heard by "+string(r.Store.Reporter)+", though other members hear it: %s. It serves on. Check the network between the two.", "server", r.unheardServers())
	note(&p, "Running but unable to serve: %s. Check the network and DNS between it and the store, and the log there.", "server", servers("unready"))
	p = append(p, r.troubleProblems(Sick, "Sick", "Look for a CPU limit, a busy neighbour or a slow link there. It gets groups again once that ends.")...)
	p = append(p, r.troubleProblems(Relieved, "Relieved of load", "If this lasts over two minutes, the machine is weaker than the others, or one tenant fills it.")...)
	note(&p, "Unreachable: %s. Restart with the same command line; if it runs, check the network and DNS.", "store member", members("unreachable"))
	note(&p, "Sick: %s. It keeps stalling, so look for a CPU limit or a busy neighbour there. The other members make up for one.", "store member", stalling)
	note(&p, "Cannot save: %s. The disk there is full, failing or hung. Make room or replace it, and stop or remove no other member meanwhile.", "store member", cannotSave)
	note(&p, "Short of room: %s. Its volume is too full for the catalog to grow. Make room there; once a majority needs it, commands are refused.", "store member", shortOfRoom)
	note(&p, "Log lost while running: %s. Something has lately deleted, changed or hidden its files, and it saves them again from memory. Find and stop that; its own log says more.", "store member", lostLog)
	note(&p, "Not voting yet: %s. If this lasts, the log there says why.", "store member", members("unproven"))
	if r.Store.MemberChange == "" {
		note(&p, "Half added: %s. Repeat `tso member add` or `replace`, or call it off with `tso member remove`.", "store member", members("joining"))
		note(&p, "Removed, but has not saved that: %s. Start it, or destroy its disk and repeat `tso member remove` with `--destroyed`.", "store member", members("leaving"))
	}
	note(&p, "No live standby: %s. "+remedy, "group", r.AtRisk(NoStandby))
	note(&p, "Clock differs from the store's time: %s. Find which clocks are wrong, and mend their time service. Timestamps can follow most clocks ahead, and never come back.", "store member", clockDiffers)
	note(&p, "Far ahead of real time: %s. That is safe, but most of the store's clocks are, or have been, wrong.", "group", r.AtRisk(FarAhead))
	if r.LastingLead() > farLead {
		p = append(p, r.lastingLeadSentence())
	}
	if r.Store.Leader != "" && len(r.Servers) == 0 {
		p = append(p, "No server has registered. Start some with `tso serve`.")
	}
	if r.Store.Leader != "" && len(r.Groups) == 0 && len(r.Store.Witnesses) == 0 {
		p = append(p, NoGroups)
	}
	if quorum.Of(r.Store.Size()).HasVacantSeat() {
		p = append(p, fmt.Sprintf("The store has %s Make it %d with `tso member add`.", CostOfAVacantSeat(r.Store.Size()), r.Store.Size()+1))
	}
	if slices.ContainsFunc(r.Store.Members, func(m Member) bool { return m.Strict }) {
		lax := pick(r.Store.Members, func(m Member) (ids.Address, bool) { return m.Address, m.Voter && !m.Strict })
		note(&p, "Without --strict, which others have: %s. A majority without it could restart alone after a blackout. Give it to all, or to none.", "store member", lax)
	}
	return slices.Concat(p, r.crowdedZones(), r.zonelessProblems(), r.Upgrade().problems())
}

// Size counts the members of which a majority is needed. That leaves out one that is joining or leaving.
func (s Store) Size() int {
	return len(where(s.Members, func(m Member) bool { return slices.Contains(MemberStates, m.State) }))
}

// CostOfAVacantSeat says what an odd number of members means. It completes a sentence such as "The store has".
func CostOfAVacantSeat(members int) string {
	rule, cost := quorum.Of(members), "all service stops while any of them is down"
	if rule.Spare() > 0 {
		cost = "it outlasts the loss of only one"
	}
	return fmt.Sprintf("an odd number of members, %d, and a vacant seat, which counts as a dead member. A majority is %d, so %s.", members, rule.Size(), cost)
}

// AddShortage lists as a problem that some processes, if any, have lately closed connections for want of something.
func (r *Status) AddShortage(s ids.Shortage, at []ids.Address) {
	if len(at) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("Closing connections for want of %v: %s. %s", s, Abridge(at), s.Cure()))
	}
}

// note appends a sentence about things, unless things is empty. The format has one verb, for the list of things.
func note[T any](sentences *[]string, format, noun string, things []T) {
	if len(things) > 0 {
		*sentences = append(*sentences, fmt.Sprintf(format, Some(noun, things)))
	}
}

// pick filters and maps a slice: it returns each value for which the function also returns true.
func pick[From, To any](from []From, each func(From) (To, bool)) (picked []To) {
	for _, item := range from {
		if to, ok := each(item); ok {
			picked = append(picked, to)
		}
	}
	return picked
}

const (
	// CopiedDisk is what a member remembers, if it is a witness only because its disk may be an old copy.
	CopiedDisk = "that its data directory was copied"
	// VouchForCopies says how to end the wait for such members.
	VouchForCopies = "Start most of the servers with their files, or the other members. Files that are later than the copies do not help. " +
		"If the copies were made after their members last ran, or a member is up whose own disk served until the store stopped, run `tso member overrule` for one of the copies"
)

// replacedProblem says what to do about a cluster that another has replaced.
func (s Store) replacedProblem() string {
	problem := fmt.Sprintf("Cluster %s was restored in place of this one, and a database that uses both can get a timestamp twice. "+
		"Stop this cluster's members for good; if they have started on old disks, give them that cluster's again. "+
		"Or if that one is only a rehearsal, stop it, or run `tso member forget-replaced` in it.", s.ReplacedBy)
	if len(s.Witnesses) == 0 {
		return problem
	}
	overrule := "tso member overrule"
	for _, address := range slices.Sorted(maps.Keys(s.Witnesses)) {
		overrule += " " + string(address)
	}
	return problem + " Only if no database has used that cluster, or it never existed, keep this one: stop that one's members, " +
		"restart its servers, and run `" + overrule + "`."
}

func (r Status) unheardServers() (addresses []ids.Address) {
	for _, s := range r.Servers {
		if s.Unheard {
			addresses = append(addresses, s.Address)
		}
	}
	return addresses
}
