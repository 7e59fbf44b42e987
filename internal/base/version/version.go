// Package version says which build this is, and lists the cluster versions.
//
// A cluster version names the rules and formats that all the processes of a cluster use. The catalog holds it. A build
// serves at every version from Floor to Newest, and behaves as the catalog's version says. So builds can be mixed,
// and an older one can come back, until an operator raises the version with `tso upgrade finalize`.
//
// Below Floor a build only reads. A member replays an old log by the rules that wrote it, and the store then raises its
// version to Floor before it serves: see core/store/replica/upgrade.go.
//
// Code that a version changes sits behind a gate: a comparison of the catalog's version with a constant below.
// CONTRIBUTING.md says which changes need one.
package version

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// Cluster is a cluster version.
type Cluster uint32

// The cluster versions. Once a version has been released, its meaning never changes.
const (
	First Cluster = 1
	// InheritedPin pins a group that is split off from a pinned group. In the first version the new group was never
	// pinned, so the balancer could move tenants that an operator had told it to leave alone.
	InheritedPin Cluster = 2
	// Third is the version of release 0.2.0.
	Third Cluster = 3
	// Fourth is the version of release 0.3.0.
	Fourth Cluster = 4
	// Fifth is the version of release 0.4.0.
	Fifth Cluster = 5
	// Sixth is the version of release 0.5.0. Each of its rules has a name.
	Sixth Cluster = 6

	// Floor is the lowest version at which this build serves. Earlier ones could give wrong answers.
	Floor = Fifth
	// Newest is the highest version that this build can run.
	Newest = Sixth
)

// The rules that begin at the third version. Only those that bear on stored data have names.
const (
	// NoSuspension makes a restart of the store put an announced offset in use, and not suspend its tenant. That is safe once
	// every process counts the vacant seat of package quorum, which needs no gate of its own: a larger quorum is always safe.
	NoSuspension = Third

	// ClosingCeilings makes a planned change or a failover carry a bound on what its source took, and not the running ceiling.
	ClosingCeilings = Third

	// Bounds makes primaries say how far their groups have passed, so that the store can bound all later timestamps.
	Bounds = Third

	// Witnesses lets processes that remember more than the store stop it.
	Witnesses = Third

	// CommandOutcomes makes a command say whether its tenants existed, and lets it demand either.
	CommandOutcomes = Third

	// KeptRevocations drops a revoked key only from a list so long that the key has expired, whatever the store's time is.
	KeptRevocations = Third

	// EarlyMilestones makes a change of members a milestone when it is committed, and not only when it has settled.
	EarlyMilestones = Third

	// PackedOwners stores and sends the tenants as an owners.Table, and so allows 20 million of them.
	PackedOwners = Third

	// Churn lets creations and deletions share a log entry, and deletions a seal. It remembers more commands, and leaves a group
	// to the balancer though its tenants come and go.
	Churn = Third

	// ArchivedOffsets moves a deleted tenant's offset to a table of its own, so that it frees its place among the advanced tenants.
	ArchivedOffsets = Third

	// Successions makes a failover's delta say only what has changed in each group.
	Successions = Third

	// Homes makes servers report which zones their requests come from, so that primaries can follow their clients.
	Homes = Third
)

// The rules that begin at the fourth version. Only those that bear on stored data have names.
const (
	// DisklessVoters lets one member whose disk has failed vote from memory, once the catalog has a record of that.
	DisklessVoters = Fourth

	// CarriedCommands makes the catalog carry a command to its end once it has accepted it, and tell a retry only how it went.
	CarriedCommands = Fourth

	// SplitGroupsApart keeps new tenants out of the groups that splits have made, while other groups have room.
	SplitGroupsApart = Fourth

	// Lineages makes the catalog and its backups keep the eras and the commands that led to them, so that histories can be compared.
	Lineages = Fourth

	// Founders makes a restored cluster keep the first cluster of its line, the date of its backup, and the old members whose
	// addresses it has taken over.
	Founders = Fourth
)

// The rules that begin at the fifth version. Only those that bear on stored data have names.
const (
	// BlanketRaises lets a server have all its ceilings raised without listing its groups.
	BlanketRaises = Fifth

	// BriefDeltas sends a group's floor and seal only to its primary, and joins the deltas of creations and deletions.
	BriefDeltas = Fifth

	// Promotions makes a failover's delta name a successor by its place in the group, unless several groups have the same members.
	Promotions = Fifth

	// Slowdowns makes the catalog record what has held tenants up, and keeps creations and deletions from filling its history.
	Slowdowns = Fifth

	// Cells lets tenants move between clusters, and makes the catalog and its backups keep where they went.
	Cells = Fifth

	// Rests lets an idle server rest between its renewals, and members rouse it when somebody waits for it.
	Rests = Fifth

	// SharedProposals lets servers' raises and confirmations of seals share a log entry.
	SharedProposals = Fifth

	// Reinstatements lets a server that has lost its groups forward again, once the store has seen that it is well.
	Reinstatements = Fifth
)

// The rules that begin at the sixth version.
const (
	// InheritedPasts lets a cell take over the pasts of another's IDs, which it must do before it removes that cell.
	InheritedPasts = Sixth

	// ChurnHasItsOwnPlaces keeps creations and deletions from pushing any other event out of the history.
	ChurnHasItsOwnPlaces = Sixth

	// OffersSkipDeleted lets the other tenants of a transfer go, though one has been deleted.
	OffersSkipDeleted = Sixth

	// OrderedLinks keeps a late `cell add` or `cell remove` from undoing a later one.
	OrderedLinks = Sixth

	// RestoresAwaitTrust has a restored cell wait for one that it trusts, and that does not trust it yet.
	RestoresAwaitTrust = Sixth

	// WaiversAskCells has a cell that gives up some commands as lost ask the others which tenants have moved, as a restore does.
	WaiversAskCells = Sixth

	// RenewedCells lets a linked cell replace its authority, on the word of a member under the old one.
	RenewedCells = Sixth

	// NarrowDoubts keeps the IDs that two cells have in common as several spans, and not as one.
	NarrowDoubts = Sixth

	// ArrivalsOutrunSteps keeps an arrival from waiting for clocks that have been set back.
	ArrivalsOutrunSteps = Sixth

	// GuardsInLog makes the catalog check an operator's command for slips when it applies the entry. Before, only the leader did, and
	// earlier: see catalog/review.go.
	GuardsInLog = Sixth

	// AskedFiles spares a server from repeating what its files say, since every member asks for that.
	AskedFiles = Sixth

	// WrappedPD refuses timestamps to TiKV's client, unless it shows that it is wrapped or an operator admits it.
	WrappedPD = Sixth

	// SharedRegistrations lets several servers register in one entry, which is then one delta to the fleet.
	SharedRegistrations = Sixth

	// ClaimantsStay keeps a failed primary among its group's members, if clients could reach neither of the others.
	ClaimantsStay = Sixth

	// SickServersPassedOver gives a group to a server from outside it, before a member that is sick: see catalog/fitness.go.
	SickServersPassedOver = Sixth

	// BriefAdoptions makes the delta of an adoption name each group's new primary, in place of the group's whole record.
	BriefAdoptions = Sixth

	// ListsGoAhead lets a command's long list of tenants go ahead of it through the log, in small entries: see catalog/lists.go.
	ListsGoAhead = Sixth

	// DatedRaises has a raise say when its server asked for it, so that the server can tell the answer's age by its own clock.
	DatedRaises = Sixth

	// UnaskedRaises lets the leader raise the ceilings of a server that renews its lease, but whose own raises do not arrive.
	UnaskedRaises = Sixth

	// OverlappingAdvances accepts an advance of a tenant while an earlier one is under way, and lets all that wait share an announcement.
	OverlappingAdvances = Sixth

	// ErasVoidDiskless ends the record of a diskless member at the first entry of a later era.
	ErasVoidDiskless = Sixth

	// UnsavedVotes spares an election the wait for slow disks, since no member saves a vote before it sends it.
	UnsavedVotes = Sixth

	// SparePlaces lets a deleted tenant that was advanced be created again, though other advanced tenants have taken its place.
	SparePlaces = Sixth
)

// MaxNameBytes bounds a build's name, which travels in heartbeats and is kept in the catalog.
const MaxNameBytes = 64

// Build describes the binary that a process runs.
type Build struct {
	_      struct{} `cbor:",toarray"`
	Name   string   `json:"version"` // For operators to read. No decision depends on it.
	Newest Cluster  `json:"newest_cluster_version"`
}

// Named returns this build under a name. Cores take the name from their shells, so that a simulation does not depend on
// the commit that it was built from.
func Named(name string) Build {
	return Build{Name: name[:min(len(name), MaxNameBytes)], Newest: Newest}
}

// release is set by the linker: -ldflags "-X github.com/ledgerline/tso/internal/base/version.release=v1.2.3".
var release string

// Name returns the release that this build is. For any other build it returns what Go derives from the repository: a
// tag, or else the commit's time and hash.
func Name() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(release, info.Main.Version)
}

// TooNewError stops a process that has met a cluster version which its build cannot run.
type TooNewError struct{ Met Cluster }

func (e *TooNewError) Error() string {
	return fmt.Sprintf("the cluster is at version %d, and this build can run version %d at most; "+
		"an upgrade cannot be rolled back once it is finalized, so start this process from the newer build", e.Met, Newest)
}

// Check returns a *TooNewError if this build cannot run version v.
func (v Cluster) Check() error {
	if v > Newest {
		return &TooNewError{Met: v}
	}
	return nil
}

// BelowFloor reports whether v is too old to be served. Zero, the version of a cluster that has not formed, is not.
func (v Cluster) BelowFloor() bool { return v != 0 && v < Floor }

// HowToReachFloor tells the operator of a cluster below Floor what to do.
const HowToReachFloor = "Either start this process from its old build again, upgrade the cluster one release at a time up to 0.4.0, and run `tso upgrade finalize` " +
	"at each, which needs no outage. Or stop every member and server, and start them all from this build, which rules out a return to any release before 0.4.0"

// TooOldError says why a process takes no part in a running cluster.
type TooOldError struct{ Met Cluster }

func (e *TooOldError) Error() string {
	return fmt.Sprintf("the cluster runs at version %d, and this build serves only from version %d. %s", e.Met, Floor, HowToReachFloor)
}
