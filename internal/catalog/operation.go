package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/stamp"
)

// Kind says what an operation does, and so which of its fields count.
type Kind string

// These take effect in the entry that submits them.
const (
	Init    Kind = "init"    // Initial.
	Restore Kind = "restore" // Backup, in place of Init. To is the furthest advance since it was taken.
	Create  Kind = "create"  // Tenants, in Target or else in the smallest groups.
	Pin     Kind = "pin"     // Groups.
	Unpin   Kind = "unpin"   // Groups.
	Assign  Kind = "assign"  // Members become those of Groups[0]. The primary stays, and comes first.
	Undrain Kind = "undrain" // Server.
	Pause   Kind = "pause"   // The balancer.
	Resume  Kind = "resume"  // The balancer.
)

// These are transfers.
const (
	Move     Kind = "move"     // Tenants to Target.
	Split    Kind = "split"    // Tenants out of Groups[0], to a new group.
	Merge    Kind = "merge"    // Groups into Target.
	Handover Kind = "handover" // Groups to Server.
	Drain    Kind = "drain"    // Server's groups to their heirs.
	Advance  Kind = "advance"  // Tenants[0] beyond To.
	Delete   Kind = "delete"   // Tenants.
)

// Operation is a change that an operator or the balancer asks for. It describes
// the state wanted, so one that has taken effect can be repeated freely.
type Operation struct {
	Kind    Kind            `cbor:"1,keyasint"`
	Tenants []TenantID      `cbor:"2,keyasint,omitempty"`
	Groups  []GroupID       `cbor:"3,keyasint,omitempty"`
	Target  GroupID         `cbor:"4,keyasint,omitempty"`
	Server  Address         `cbor:"5,keyasint,omitempty"`
	Members []Address       `cbor:"6,keyasint,omitempty"`
	To      stamp.Timestamp `cbor:"7,keyasint,omitempty"`
	Initial Initial         `cbor:"8,keyasint,omitzero"`
	Backup  *Backup         `cbor:"11,keyasint,omitempty"`

	Force     bool `cbor:"9,keyasint,omitempty"`
	Automatic bool `cbor:"10,keyasint,omitempty"` // No operator asked for it.

	// ID is the same in every copy that one command of an operator sends. It may be zero.
	ID uint64 `cbor:"12,keyasint,omitempty"`
}

// maxCompleted is how many commands may complete while a copy of an earlier one is still on its way.
const maxCompleted = 4096

// Initial is the layout that Init makes.
type Initial struct {
	_       struct{} `cbor:",toarray"`
	Groups  uint64
	Tenants uint64
}

// Outcome ends a submission.
type Outcome struct {
	Request RequestID
	Err     *Error
	Group   GroupID // The group that a split made.
}

// Error tells an operator what is wrong and what to do next. Nothing has changed.
type Error struct {
	Problem string
	Next    string
}

func (e *Error) Error() string { return e.Problem + "; " + e.Next }

func refuse(next, problem string, args ...any) *Error {
	return &Error{Problem: fmt.Sprintf(problem, args...), Next: next}
}

// normalized returns op with sorted sets that it shares with nobody.
func (op Operation) normalized() Operation {
	op.Tenants, op.Groups = sortedSet(slices.Clone(op.Tenants)), sortedSet(slices.Clone(op.Groups))
	return op
}

func (c *Catalog) submit(s *Submit) {
	outcome := Outcome{Request: s.Request}
	var id uint64
	for _, op := range s.Operations {
		id = op.ID
		if err := c.start(s.Request, op); err != nil {
			outcome.Err = err
		} else if op.Kind == Split {
			outcome.Group = c.splitResult(op.normalized())
		}
	}
	c.conclude(outcome, id)
}

// conclude gives a request its one outcome: a failure at once, or success when its last transfer has ended.
func (c *Catalog) conclude(outcome Outcome, id uint64) {
	pending := func(t *Transfer) bool { return t.Request == outcome.Request && !t.ended }
	if outcome.Request == 0 || outcome.Err == nil && slices.ContainsFunc(c.Transfers, pending) {
		return
	}
	c.change.outcomes = append(c.change.outcomes, outcome)
	if outcome.Err == nil && id != 0 && !slices.Contains(c.Completed, id) {
		c.Completed = append(c.Completed[max(0, len(c.Completed)+1-maxCompleted):], id)
	}
	for _, t := range c.Transfers {
		if pending(t) {
			t.Request = 0 // It goes on, but its success must not hide this failure.
		}
	}
}

// start does what op can do at once, and queues its transfers.
func (c *Catalog) start(request RequestID, op Operation) *Error {
	if op.ID != 0 && slices.Contains(c.Completed, op.ID) {
		return nil // A late copy, which could undo what the operator has done since.
	}
	op = op.normalized()
	transfers, err := c.Plan(op)
	if err != nil {
		return err
	}
	if len(transfers) > 0 && len(c.Transfers) >= maxTransfers {
		return refuse("wait for them with `tso status`, then retry", "%d transfers are queued already", len(c.Transfers))
	}
	for _, t := range transfers {
		t.Request, t.Submitted, t.Queued = request, c.Applied.Revision, c.Time
	}
	c.Transfers = append(c.Transfers, transfers...)

	switch op.Kind {
	case Init:
		c.initialize(op.Initial)
	case Restore:
		c.restore(op)
	case Create:
		c.create(op)
	case Pin, Unpin:
		for _, id := range op.Groups {
			if g := c.Groups[id]; g.Pinned != (op.Kind == Pin) {
				g.Pinned = !g.Pinned
				c.changedGroup(g)
			}
		}
	case Assign:
		if g := c.Groups[op.Groups[0]]; !slices.Equal(g.Members, op.Members) {
			g.Members = op.Members
			c.changedGroup(g)
		}
	case Drain, Undrain:
		if s := c.Servers[op.Server]; s.State == Live && s.Draining != (op.Kind == Drain) {
			s.Draining = !s.Draining
			c.changedServer(s)
		}
	case Advance:
		if op.Force {
			c.Horizon.jump(op.To)
		}
	case Pause, Resume:
		c.BalancerPaused = op.Kind == Pause
	}
	return nil
}

func (c *Catalog) initialize(initial Initial) {
	if c.Initial == initial {
		return
	}
	c.Initial = initial
	groups := make([]SavedGroup, initial.Groups)
	for i := range groups {
		groups[i].ID = GroupID(i + 1)
	}
	for t := range initial.Tenants {
		g := &groups[t%initial.Groups]
		g.Tenants = append(g.Tenants, TenantID(t+1))
	}
	c.layOut(groups)
}

// layOut makes a cluster's first groups, which come in order of ID, and deals them to its servers.
func (c *Catalog) layOut(groups []SavedGroup) {
	spread := NewSpread(&c.View, (*Server).Available)
	c.Owners = ownersFor(groups, func(g SavedGroup) []TenantID { return g.Tenants })
	for i, saved := range groups {
		primary := spread.servers[i%len(spread.servers)].Address
		c.LastGroup = saved.ID - 1
		g := c.newGroup(spread.Fill([]Address{primary}), primary)
		g.Touched, g.Pinned = c.Time, saved.Pinned
		c.lift(g, c.Buried)
		c.reassign(saved.Tenants, 0, g.ID)
	}
}

// newGroup makes an empty group. If primary is on its way out, another member leads it.
func (c *Catalog) newGroup(members []Address, primary Address) *Group {
	c.LastGroup++
	g := &Group{ID: c.LastGroup, Members: members}
	c.Groups[g.ID] = g
	c.list(g)
	if c.Servers[primary].Available() {
		c.promote(g, primary)
	} else {
		c.elect([]*Group{g}, membersOnly)
	}
	return g
}

// create needs no fence: the tenants have no issuer, and they reach their group's
// primary in the same delta as the floor that lies above their past.
func (c *Catalog) create(op Operation) {
	homes := []*Group{c.Groups[op.Target]}
	if op.Target == 0 {
		homes = c.GroupsWhere(nil)
		slices.SortStableFunc(homes, func(a, b *Group) int { return len(c.tenants[a.ID]) - len(c.tenants[b.ID]) })
	}
	fresh := slices.DeleteFunc(op.Tenants, func(t TenantID) bool { return c.Owners[t] != 0 })
	for i, g := range homes[:min(len(homes), len(fresh))] {
		var tenants []TenantID
		past := c.Buried
		for j := i; j < len(fresh); j += len(homes) {
			tenants, past = append(tenants, fresh[j]), max(past, c.Graves[fresh[j]])
			delete(c.Graves, fresh[j])
		}
		g.Touched = c.Time
		c.lift(g, past)
		c.reassign(tenants, 0, g.ID)
	}
}
