// Package sequential checks operators' concurrent commands against a model that carries out one command at a time, wholly
// or not at all. The model shares no logic with the catalog. The balancer must be paused.
package sequential

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// The commands name only so many tenants, from FirstTenant on, so that they often meet.
	Tenants     = 3
	FirstTenant = ids.TenantID(101)
	// maxGroups is more than a history's splits can make.
	maxGroups = 256
)

// Command is a catalog.Operation in the model's terms.
type Command struct {
	Kind    catalog.Kind
	Tenants []ids.TenantID // In order.
	Group   ids.GroupID    // The one that is split, merged away, pinned, unpinned or handed over.
	Target  ids.GroupID
	Hours   uint8 // How far ahead a Create or an Advance takes its tenants.
	Limit   uint32

	MustChange bool
	Force      bool
	Ancient    bool // The value of a Create or an Advance is over ten years old, in place of Hours.
}

// A value is drawn either well within a day of the clock or well beyond it, since the model has no clock.
const (
	hoursInADay = 24
	farHours    = 100
)

// Result is what a command's operator was told.
type Result struct {
	Uncertain, Refused bool // It is uncertain if the operator gave up, or a server that it needed was down.
	Unchanged          []ids.TenantID
	Made               ids.GroupID
}

// Tenant is the zero value for one that does not exist.
type Tenant struct {
	Group ids.GroupID
	Limit uint32
	Hours uint8
}

// HoursIn rounds a tenant's offset.
func HoursIn(offset stamp.Timestamp) uint8 { return uint8((offset/stamp.Second + 1800) / 3600) }

// Group is the zero value for one that does not exist.
type Group struct{ Exists, Pinned bool }

// Seen is what one read of the catalog shows.
type Seen struct {
	Tenants [Tenants]Tenant
	Groups  [maxGroups]Group
	Drained bool // Of the one server that the commands name.
}

// state adds what a read does not show.
type state struct {
	Seen
	hours     [Tenants]uint8 // An advance outlives its tenant.
	deleted   [Tenants]bool  // The tenant has been deleted at some time.
	splitFrom [maxGroups]uint8
	lastGroup ids.GroupID
}

func (s *state) tenant(id ids.TenantID) *Tenant { return &s.Tenants[id-FirstTenant] }

func (s *state) advance(id ids.TenantID, hours uint8) {
	s.hours[id-FirstTenant] = max(s.hours[id-FirstTenant], hours)
	s.tenant(id).Hours = s.hours[id-FirstTenant]
}

// next returns the states that can follow a command with a result.
func (s state) next(c Command, got Result) []state {
	after := s
	want, mayRefuse := after.apply(c)
	switch {
	case got.Uncertain && !want.Refused:
		return []state{s, after}
	case got.Uncertain, got.Refused && (want.Refused || mayRefuse):
		return []state{s}
	case !got.Refused && !want.Refused && slices.Equal(got.Unchanged, want.Unchanged) && got.Made == want.Made:
		return []state{after}
	}
	return nil
}

// apply carries a command out, unless it must be refused. One that changes nothing may be refused for reasons that the model
// leaves out, such as whether the cluster remembers a merge.
func (s *state) apply(c Command) (_ Result, mayRefuse bool) {
	refused := Result{Refused: true}
	absent := func(id ids.TenantID) bool { return s.tenant(id).Group == 0 }
	switch {
	case c.Target != 0 && !s.Groups[c.Target].Exists, c.Kind == catalog.Merge && c.Group == c.Target:
		return refused, false
	case c.Group != 0 && !s.Groups[c.Group].Exists:
		return Result{Refused: c.Kind != catalog.Merge}, true
	case s.isSlip(c) && !c.Force:
		return refused, false
	case c.Kind == catalog.Create:
		return s.create(c), false
	case c.Kind == catalog.Delete:
		return s.delete(c)
	case slices.ContainsFunc(c.Tenants, absent):
		return refused, false
	case c.Kind == catalog.Split:
		return s.split(c)
	}
	for _, id := range c.Tenants {
		switch c.Kind {
		case catalog.Move:
			s.tenant(id).Group = c.Target
		case catalog.Limit:
			s.tenant(id).Limit = c.Limit
		case catalog.Advance:
			s.advance(id, c.Hours)
		}
	}
	switch c.Kind {
	case catalog.Merge:
		s.merge(c)
	case catalog.Pin, catalog.Unpin:
		s.Groups[c.Group].Pinned = c.Kind == catalog.Pin
	case catalog.Drain, catalog.Undrain:
		s.Drained = c.Kind == catalog.Drain
	}
	return Result{}, false
}

// isSlip reports whether a command needs Force.
func (s *state) isSlip(c Command) bool {
	above := c.Ancient || c.Hours > 0
	return c.Ancient || slices.ContainsFunc(c.Tenants, func(id ids.TenantID) bool {
		revives := c.Kind == catalog.Create && c.MustChange && !above && s.deleted[id-FirstTenant]
		return revives || int(c.Hours)-int(s.hours[id-FirstTenant]) > hoursInADay
	})
}

func (s *state) create(c Command) (r Result) {
	for _, id := range c.Tenants {
		switch t := s.tenant(id); {
		case t.Group == 0:
			t.Group = c.Target
			s.advance(id, c.Hours)
		case c.MustChange || t.Group != c.Target || t.Hours < c.Hours:
			return Result{Refused: true}
		default:
			r.Unchanged = append(r.Unchanged, id)
		}
	}
	return r
}

func (s *state) delete(c Command) (_ Result, mayRefuse bool) {
	t := s.tenant(c.Tenants[0])
	if t.Group == 0 {
		return Result{Refused: c.MustChange, Unchanged: c.Tenants}, true
	}
	*t, s.deleted[c.Tenants[0]-FirstTenant] = Tenant{}, true
	return Result{}, false
}

func (s *state) split(c Command) (_ Result, mayRefuse bool) {
	t := s.tenant(c.Tenants[0])
	if t.Group != c.Group {
		repeats := ids.GroupID(s.splitFrom[t.Group]) == c.Group
		return Result{Refused: !repeats, Made: t.Group}, true
	}
	s.lastGroup++
	t.Group, s.Groups[s.lastGroup], s.splitFrom[s.lastGroup] = s.lastGroup, s.Groups[c.Group], uint8(c.Group)
	return Result{Made: s.lastGroup}, false
}

func (s *state) merge(c Command) {
	s.Groups[c.Group] = Group{}
	for i, t := range s.Tenants {
		if t.Group == c.Group {
			s.Tenants[i].Group = c.Target
		}
	}
}
