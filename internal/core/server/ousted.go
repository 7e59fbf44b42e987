package server

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A server is ousted from the dismissal that gives all its groups to others, until it leads one again. Every answer to a client
// names those servers. A client talks to many servers, so it soon hears of a failover from one that works. It need not wait
// for a timeout, or stand in a sick server's queue for a redirect. See journal/decisions/ousted-servers.md.

// oustedServers follows the deltas, and never searches the view's groups. So it knows only of the dismissals that this server
// has seen happen, which costs a client nothing but the hint.
type oustedServers struct {
	addresses map[ids.Address]bool
	list      wire.Ousted
}

// follow takes in a delta that the view has just followed.
func (o *oustedServers) follow(followed *view.View, d *view.Delta) {
	if d.Whole || d.RestartFloor != 0 { // A restart dismisses every server, and then gives each its own groups back.
		*o = oustedServers{}
		return
	}
	for i := range d.Servers {
		if d.Servers[i].State != view.Dismissed {
			continue
		}
		if o.addresses == nil {
			o.addresses = map[ids.Address]bool{}
		}
		o.addresses[d.Servers[i].Address] = true
	}
	before := len(o.addresses)
	if before == 0 {
		return
	}
	for _, address := range d.RemovedServers {
		delete(o.addresses, address)
	}
	for _, s := range d.Successions {
		if len(s.Members) > 0 {
			delete(o.addresses, s.Members[0])
		}
	}
	for _, id := range d.ChangedGroupsFor("") {
		if g := followed.Groups[id]; g != nil && len(g.Members) > 0 {
			delete(o.addresses, g.Members[0]) // Even if the group is vacant: it has no better route.
		}
	}
	if len(d.Servers) > 0 || len(o.addresses) != before {
		o.list = o.tags(followed)
	}
}

// tags leaves out a tag that a server which is not ousted has too.
func (o *oustedServers) tags(view *view.View) (list wire.Ousted) {
	tags := map[uint16]bool{}
	for address := range o.addresses {
		tags[wire.ZoneTag(string(address))] = true
	}
	for address := range view.Servers {
		if !o.addresses[address] {
			delete(tags, wire.ZoneTag(string(address)))
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(tags)) {
		list = list.With(tag)
	}
	return list
}
