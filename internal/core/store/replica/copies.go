package replica

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A restart is safe with one old disk. With more it rests on witnesses, and cannot tell an absent witness from none. But a shell can
// tell that a data directory has been copied, which is how most disks come to be old. So a restart that needs two copies waits for the
// servers that would object if they were old, or until an operator vouches for them. spec/copies.pml models this.

// copiedDisk is what a member knows of where its disk came from.
type copiedDisk struct {
	copied  bool
	vouched bool          // By an operator. That goes for the other members' copies too.
	marked  []ids.Address // Those of the catalog's last servers that have shown a mark.
	enough  bool          // Those are most of them.
	latest  ids.Position  // The latest entry that a server's mark, or a member, has shown to be committed.
	end     ids.Position  // Of the copy's log. The member may take a later one before the store restarts.
	led     bool          // This member has had a leader, whose commits say nothing of the copy's age.
}

// NoteCopiedDisk says that this member has started on a copy of a data directory.
func (r *Replica) NoteCopiedDisk() {
	r.hearsay.disk.copied = len(r.catalog.Groups) > 0 && r.catalog.Version >= version.Witnesses
	r.hearsay.disk.end = r.log.Last()
}

// countMarkForCopies takes the word of most of the servers that ran when this member's log ended. If the store went on after that,
// they remember it. A single mark is too little, since its server may have been down ever since the copies were made.
func (r *Replica) countMarkForCopies(from ids.Address, mark catalog.Mark) {
	disk := &r.hearsay.disk
	if r.Serving() || !r.catalog.Signed(mark) {
		return
	}
	disk.latest = ids.Later(disk.latest, mark.Position)
	if slices.Contains(disk.marked, from) {
		return
	}
	if last := r.catalog.LastServers(); slices.Contains(last, r.catalog.Servers[from]) {
		disk.marked = append(disk.marked, from)
		disk.enough = 2*len(disk.marked) > len(last)
	}
}

// countCommitAgainstCopies takes in the last entry that another member has applied.
func (r *Replica) countCommitAgainstCopies(committed ids.Position) {
	disk := &r.hearsay.disk
	disk.led = disk.led || r.role.leader != nil
	if !disk.led {
		disk.latest = ids.Later(disk.latest, committed)
	}
}

// marksVouch takes no server's word while a committed entry lies beyond this member's copy. That shows that the store went
// on, and it may have outlived those servers. A majority of the disks hold every such entry, so copies of a stopped store pass.
func (d *copiedDisk) marksVouch() bool { return d.enough && !d.end.Before(d.latest) }

func (r *Replica) copiesAreVouchedFor() bool {
	return r.hearsay.disk.vouched || r.hearsay.disk.marksVouch()
}

func (r *Replica) startsOnCopy() bool {
	return r.hearsay.disk.copied && !r.life.IsProven() && !r.life.WasProven()
}

func (r *Replica) hasUnvouchedCopy() bool { return r.startsOnCopy() && !r.copiesAreVouchedFor() }

func (r *Replica) bringsDisk(p *peers.Peer) bool {
	return r.peers.Reachable(p) && p.Heartbeat.Last != storage.Genesis
}

// keepsCopy reports whether this member must fetch no later log, since its copy would pass for that late at its next start.
// It may once a restart can go ahead all the same.
func (r *Replica) keepsCopy() bool {
	return r.hasUnvouchedCopy() && (r.peers.Count(r.bringsDisk) < r.peers.Majority() || len(r.copiesInDoubt()) > 0)
}

// copiesInDoubt returns the members whose copies a restart must wait on.
func (r *Replica) copiesInDoubt() (copies []ids.Address) {
	if r.Serving() || r.copiesAreVouchedFor() {
		return nil
	}
	for _, p := range r.peers.Members {
		outdated := p.Heartbeat.MarkedCopy && p.Heartbeat.Last.Before(r.hearsay.disk.latest) // Its member has yet to hear that.
		if r.bringsDisk(p) && (p.Heartbeat.CopiedDisk || outdated) {
			copies = append(copies, p.Address)
		}
	}
	if len(copies) < 2 || r.peers.Count(r.bringsDisk)-len(copies)+1 >= r.peers.Majority() {
		return nil
	}
	// A store can commit without a few members. Their copies lag for that reason alone, if the marks vouch for a later one.
	marked := func(p *peers.Peer) bool {
		return r.hasLog(p) && p.Heartbeat.MarkedCopy && !p.Heartbeat.Last.Before(r.hearsay.disk.latest)
	}
	if len(copies) <= r.peers.Quorum().Spare() && r.peers.Count(marked) > 0 {
		return nil
	}
	return copies
}

// vouchForCopies takes an operator's word for the copies, if any of some addresses has one, and returns the other addresses.
// Once most servers have shown their marks, to overrule one of them also accepts that the copies are old.
func (r *Replica) vouchForCopies(addresses []ids.Address) []ids.Address {
	copies := r.copiesInDoubt()
	others := slices.DeleteFunc(slices.Clone(addresses), func(a ids.Address) bool { return slices.Contains(copies, a) })
	disk := &r.hearsay.disk
	namesServer := slices.ContainsFunc(addresses, func(a ids.Address) bool { return slices.Contains(disk.marked, a) })
	disk.vouched = disk.vouched || len(others) < len(addresses) || disk.enough && namesServer
	return others
}
