package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// Every member must make the same catalog of the same log, whatever its build. So a rule depends on View.Version, and
// never on the build that applies it. Finalize is the one entry that changes the version, and every build applies it
// alike, even a build that must then stop because it does not know the new rules.
//
// Finalize and CanRegister together keep this invariant: every incarnation that is not Dismissed can run View.Version.
//
// A restart of the store from old disks can lose a Finalize, as it can any entry. The version then goes back. If it goes
// below version.Floor, the leader raises it again before the store serves.

// MemberBuilds are the builds of the store's members that were up, as the leader last heard of them.
type MemberBuilds map[ids.Address]version.Build

// upgradeTarget returns the newest version that any running process can run. A version that only some can run is still
// the target, so that an operator who has missed a process is told, and not that there is nothing to do.
func (c *Catalog) upgradeTarget(members MemberBuilds) version.Cluster {
	target := c.Version
	for _, build := range members {
		target = max(target, build.Newest)
	}
	for _, s := range c.Servers {
		if s.State != view.Dismissed {
			target = max(target, s.Build.Newest)
		}
	}
	return target
}

// checkFinalize returns an error unless every store member and every undismissed incarnation can run the target version.
func (c *Catalog) checkFinalize(members MemberBuilds) *Error {
	const next, problem = "restart it from the newer build", "%s %s runs %s, which cannot run cluster version %d"
	target := c.upgradeTarget(members)
	if target == c.Version {
		return nil
	}
	for _, member := range c.Membership.Followers() { // A newcomer counts, since its promotion may be the next entry.
		build, up := members[member]
		if !up {
			return refuse("start it from the newer build, or remove it from the store", "store member %s is down, so its build is not known", member)
		}
		if build.Newest < target {
			return refuse(next, problem, "store member", member, build.Name, target)
		}
	}
	for _, s := range c.ServersWhere(nil) {
		if s.State != view.Dismissed && s.Build.Newest < target {
			return refuse(next, problem, "server", s.Address, s.Build.Name, target)
		}
	}
	return nil
}

func (c *Catalog) finalize(members MemberBuilds) {
	if target := c.upgradeTarget(members); target != c.Version {
		if c.Version < version.CommandOutcomes && target >= version.CommandOutcomes {
			c.noteUncompared()
		}
		// Members may have built their tables from different snapshots, and must now encode them alike.
		c.Version, c.Owners, c.change.forceDelta = target, c.Owners.Repacked(), true
		c.mayArchive(slices.Collect(maps.Keys(c.Offsets))...)
	}
}
