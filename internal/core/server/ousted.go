package server

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A server is ousted from the dismissal that gives all its groups to others, until it leads one again or the store
// reinstates it. Every answer to a client names those servers. A client talks to many servers, so it soon hears of a failover from
// one that works. It need not wait for a timeout, or stand in a sick server's queue for a redirect.
// See journal/decisions/ousted-servers.md.

// oustedServers follows the deltas, and never searches the view's groups. So it knows only of the dismissals that this server
// has seen happen, which costs a client nothing but the hint.
type oustedServers struct {
	addresses map[ids.Address]bool
	list      wire.Ousted
	// bearers has the view's servers by their tags, from the first dismissal on. When a zone fails, each server gets hundreds of deltas,
	// so none may cost a pass over the fleet.
	bearers map[uint16][]ids.Address
}

// follow takes in a delta that the view has just followed.
func (o *oustedServers) follow(followed *view.View, d *view.Delta) {
	if d.Whole || d.RestartFloor != 0 { // A restart dismisses every server, and then gives each its own groups back.
		*o = oustedServers{}
		return
	}
	if o.addresses == nil {
		if !slices.ContainsFunc(d.Servers, func(s view.Server) bool { return s.State == view.Dismissed }) {
			return
		}
		o.addresses, o.bearers = map[ids.Address]bool{}, map[uint16][]ids.Address{}
		for address := range followed.Servers {
			o.addBearer(address)
		}
	}
	for i := range d.Servers {
		s := &d.Servers[i]
		switch {
		case s.State == view.Dismissed:
			o.addresses[s.Address] = true
		case s.State == view.Live && !s.Benched:
			delete(o.addresses, s.Address)
		}
		o.addBearer(s.Address)
		o.relist(tagOf(s.Address))
	}
	for _, address := range d.RemovedServers {
		tag := tagOf(address)
		o.bearers[tag] = slices.DeleteFunc(o.bearers[tag], func(other ids.Address) bool { return other == address })
		if len(o.bearers[tag]) == 0 {
			delete(o.bearers, tag)
		}
		delete(o.addresses, address)
		o.relist(tag)
	}
	if len(o.addresses) == 0 {
		return
	}
	for _, s := range d.Successions {
		o.reinstateFirst(s.Members)
	}
	for _, id := range d.ChangedGroupsFor("") {
		if g := followed.Groups[id]; g != nil {
			o.reinstateFirst(g.Members) // Even if the group is vacant: it has no better route.
		}
	}
}

func tagOf(address ids.Address) uint16 { return wire.ZoneTag(string(address)) }

func (o *oustedServers) addBearer(address ids.Address) {
	tag := tagOf(address)
	if !slices.Contains(o.bearers[tag], address) {
		o.bearers[tag] = append(o.bearers[tag], address)
	}
}

// reinstateFirst takes in that the first of a group's members leads it.
func (o *oustedServers) reinstateFirst(members []ids.Address) {
	if len(members) > 0 && o.addresses[members[0]] {
		delete(o.addresses, members[0])
		o.relist(tagOf(members[0]))
	}
}

// relist brings a tag up to date in the list. It leaves out a tag that a server which is not ousted has too.
func (o *oustedServers) relist(tag uint16) {
	works := func(address ids.Address) bool { return !o.addresses[address] }
	if bearers := o.bearers[tag]; len(bearers) == 0 || slices.ContainsFunc(bearers, works) {
		o.list = o.list.Without(tag)
	} else {
		o.list = o.list.With(tag)
	}
}
