package view

import "github.com/ledgerline/tso/internal/base/ids"

// A tenant's creation or deletion changes its group's floor or seal, which only the primary uses. To send that record to every
// server would be nine tenths of the bytes of such a change. So a delta that names no primary and moves no standby is Local, and
// each server gets a brief form of it: the tenants' new owners, and the records of only those groups that it leads.
//
// A server thus has stale floors and seals for the other groups. The delta that makes it a primary is never Local, and replaces
// both. spec/brief.pml models this.

// Local reports whether d may be made brief. Only the catalog that made d knows.
func (d *Delta) Local() bool { return d.local }

// MarkLocal says that d names no primary and moves no standby.
func (d *Delta) MarkLocal() { d.local = true }

// HasOnlyGroupsAndOwners reports whether Brief would keep all of d, apart from the records that it omits.
func (d *Delta) HasOnlyGroupsAndOwners() bool {
	others := len(d.Servers) + len(d.RemovedServers) + len(d.RemovedGroups) + len(d.Offsets) + len(d.Limits) + len(d.Archived)
	return others == 0 && d.Membership == nil && d.RevokedKeys == nil && d.Table == nil
}

// ChangesFiles reports whether d may change what a server keeps in its file. An Init or a Restore has a Table, and may set LeastOffset.
func (d *Delta) ChangesFiles() bool {
	return d.Whole || d.Table != nil || d.Membership != nil || d.RevokedKeys != nil || len(d.Offsets) > 0
}

// Brief returns one delta that takes a server's view through some consecutive Local ones.
func Brief(run []*Delta, server ids.Address) *Delta {
	brief := *run[len(run)-1]
	brief.Previous, brief.Groups, brief.Owners = run[0].Previous, nil, make([]Owned, 0, len(run))
	brief.local, brief.For, brief.Joined = false, server, len(run) > 1
	for _, d := range run {
		brief.Owners = append(brief.Owners, d.Owners...)
		for i := range d.Groups {
			g := &d.Groups[i]
			if g.Primary == server {
				brief.Groups = append(brief.Groups, *g) // A later record overrides an earlier one.
			}
		}
	}
	return &brief
}

// passesThrough reports whether a view ends amid the deltas that d joins, as when another member has sent the first of them. To
// apply those again changes nothing. The entries of one term are of one log, so the view is of the same history.
func (d *Delta) passesThrough(view ids.Position) bool {
	return d.Joined && view.Term == d.Position.Term && d.Previous.Before(view) && view.Before(d.Position)
}

// IsForAnother reports whether d is a brief that has gone astray. It may omit a group that the server leads.
func (d *Delta) IsForAnother(server ids.Address) bool { return d.For != "" && d.For != server }
