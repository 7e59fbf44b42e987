package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/stamp"
)

const (
	// MaxGroups and MaxTenants keep a snapshot within one message.
	MaxGroups  = 100_000
	MaxTenants = 4_000_000
	// MaxOperands bounds the tenants and groups that one operation names.
	MaxOperands = 100_000

	// maxUnforcedJump guards against a mistyped advance, which nothing can undo.
	maxUnforcedJump = 24 * 3600 * stamp.Second
)

const seeStatus = "`tso status` lists what there is"

// Plan checks op against the catalog as it stands, and returns the transfers
// that it still needs: one a source. It changes nothing.
func (c *Catalog) Plan(op Operation) ([]*Transfer, *Error) {
	op = op.normalized()
	if err := c.checkOperands(op); err != nil {
		return nil, err
	}
	switch op.Kind {
	case Init:
		return nil, c.checkInit(op.Initial)
	case Restore:
		return nil, c.checkRestore(op)
	case Create:
		return nil, c.checkCreate(op)
	case Assign:
		return nil, c.checkAssign(op)
	case Pin, Unpin, Undrain, Pause, Resume:
		return nil, nil
	case Move, Delete:
		return c.planMove(op), nil
	case Split:
		return c.planSplit(op)
	case Merge:
		return c.planMerge(op)
	case Handover:
		return c.planHandover(op)
	case Drain:
		return c.planDrain(op)
	case Advance:
		return c.planAdvance(op)
	}
	return nil, refuse("use a tso as new as the store's", "there is no operation %q", op.Kind)
}

func (op Operation) is(kinds ...Kind) bool { return slices.Contains(kinds, op.Kind) }

// checkOperands makes sure that everything op names is there.
func (c *Catalog) checkOperands(op Operation) *Error {
	switch {
	case len(op.Tenants)+len(op.Groups) > MaxOperands:
		return refuse("send them in parts", "one operation can name %d tenants or groups at most", MaxOperands)
	case op.is(Create, Delete, Move, Split, Advance) && len(op.Tenants) == 0:
		return refuse("name at least one", "%s needs tenants", op.Kind)
	case op.is(Pin, Unpin, Assign, Split, Merge, Handover) && len(op.Groups) == 0:
		return refuse("name at least one", "%s needs groups", op.Kind)
	case op.is(Split, Assign) && len(op.Groups) > 1, op.is(Advance) && len(op.Tenants) > 1:
		return refuse("send one for each", "%s works on one at a time", op.Kind)
	case len(op.Tenants) > 0 && op.Tenants[0] == 0:
		return refuse("tenant IDs start at 1", "there can be no tenant 0")
	case (op.Target != 0 || op.is(Move, Merge)) && c.Groups[op.Target] == nil:
		return c.noGroup(op.Target)
	case op.is(Handover, Drain, Undrain) && c.Servers[op.Server] == nil:
		return refuse(seeStatus, "there is no server %q", op.Server)
	}
	for _, id := range op.Groups {
		if c.Groups[id] == nil && !(op.Kind == Merge && c.mergedInto(id) == op.Target) {
			return c.noGroup(id)
		}
	}
	for _, tenant := range op.Tenants {
		if c.Owners[tenant] == 0 && !op.is(Create, Delete) {
			return refuse("make it with `tso tenant create`", "there is no tenant %d", tenant)
		}
	}
	return nil
}

func (c *Catalog) noGroup(id GroupID) *Error {
	if into := c.mergedInto(id); into != 0 {
		return refuse("name that one instead", "group %d was merged into group %d", id, into)
	}
	return refuse(seeStatus, "there is no group %d", id)
}

// mergedInto returns the group that took a merged group's tenants, through any later merges; or zero.
func (c *Catalog) mergedInto(id GroupID) (into GroupID) {
	for _, m := range c.Merges {
		if m.Source == id {
			id, into = m.Target, m.Target
		}
	}
	return into
}

func (c *Catalog) checkInit(initial Initial) *Error {
	switch {
	case initial.Groups == 0 || initial.Groups > MaxGroups || initial.Tenants > MaxTenants:
		return refuse("choose other sizes", "a cluster has 1 to %d groups, and %d tenants at most", MaxGroups, MaxTenants)
	case c.Initial == initial:
		return nil
	case c.Initial.Groups != 0:
		return refuse("change it with `tso tenant create` and `tso group split`",
			"the cluster was initialised already, with %d groups and %d tenants", c.Initial.Groups, c.Initial.Tenants)
	}
	return c.checkServers()
}

func (c *Catalog) checkServers() *Error {
	if len(c.ServersWhere((*Server).Available)) == 0 {
		return refuse("start some with `tso serve`, then retry", "no server is registered")
	}
	return nil
}

func (c *Catalog) checkCreate(op Operation) *Error {
	if len(c.Groups) == 0 {
		return refuse("run `tso init` first", "there is no group to create tenants in")
	}
	total := len(c.Owners)
	for _, tenant := range op.Tenants {
		switch owner := c.Owners[tenant]; {
		case owner == 0:
			total++
		case op.Target != 0 && owner != op.Target:
			return refuse("use `tso tenant move`", "tenant %d exists already, in group %d", tenant, owner)
		}
	}
	if total > MaxTenants {
		return refuse("delete some, or start another cluster", "a cluster has %d tenants at most", MaxTenants)
	}
	return nil
}

func (c *Catalog) checkAssign(op Operation) *Error {
	g := c.Groups[op.Groups[0]]
	distinct := len(sortedSet(slices.Clone(op.Members)))
	if distinct == 0 || distinct != len(op.Members) || distinct > GroupSize || op.Members[0] != g.Members[0] {
		return refuse("use `tso group handover` to change the primary",
			"group %d needs up to %d different members, %s first", g.ID, GroupSize, g.Members[0])
	}
	for _, member := range op.Members {
		if c.Servers[member] == nil {
			return refuse(seeStatus, "there is no server %q", member)
		}
	}
	return nil
}

func (c *Catalog) planMove(op Operation) (transfers []*Transfer) {
	if op.Kind == Delete {
		op.Target = 0
	}
	bySource := map[GroupID][]TenantID{}
	for _, tenant := range op.Tenants {
		if owner := c.Owners[tenant]; owner != 0 && owner != op.Target {
			bySource[owner] = append(bySource[owner], tenant)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		transfers = append(transfers, op.from(source, Operation{Tenants: bySource[source], Target: op.Target}))
	}
	return transfers
}

func (c *Catalog) planSplit(op Operation) ([]*Transfer, *Error) {
	if c.splitResult(op) != 0 {
		return nil, nil
	}
	if len(c.Groups) >= MaxGroups {
		return nil, refuse("merge some first", "a cluster has %d groups at most", MaxGroups)
	}
	source := op.Groups[0]
	for _, tenant := range op.Tenants {
		if owner := c.Owners[tenant]; owner != source {
			return nil, refuse("leave it out, or split that group", "tenant %d is in group %d, not in group %d", tenant, owner, source)
		}
	}
	return []*Transfer{op.from(source, Operation{Tenants: op.Tenants, Groups: op.Groups})}, nil
}

// splitResult returns the group that this very split has made, or zero.
func (c *Catalog) splitResult(op Operation) GroupID {
	g := c.GroupOf(op.Tenants[0])
	if g == nil || g.SplitFrom != op.Groups[0] || slices.ContainsFunc(op.Tenants, func(t TenantID) bool { return c.Owners[t] != g.ID }) {
		return 0
	}
	return g.ID
}

func (c *Catalog) planMerge(op Operation) (transfers []*Transfer, _ *Error) {
	for _, source := range op.Groups {
		if source == op.Target {
			return nil, refuse("leave it out of the sources", "group %d cannot be merged into itself", source)
		}
		if c.Groups[source] != nil {
			transfers = append(transfers, op.from(source, Operation{Groups: []GroupID{source}, Target: op.Target}))
		}
	}
	return transfers, nil
}

func (c *Catalog) planHandover(op Operation) (transfers []*Transfer, _ *Error) {
	for _, id := range op.Groups {
		if c.Groups[id].Primary != op.Server {
			transfers = append(transfers, op.from(id, Operation{Groups: []GroupID{id}, Server: op.Server}))
		}
	}
	switch s := c.Servers[op.Server]; {
	case s.State != Live:
		return nil, refuse("start it, or choose another", "server %s is not alive", s.Address)
	case op.shuns(s):
		return nil, refuse("choose another", "server %s is drained", s.Address)
	}
	return transfers, nil
}

// shuns reports whether a handover to s would be the balancer undoing an operator's drain.
func (op Operation) shuns(s *Server) bool { return s.Draining && op.Automatic && !op.Force }

func (c *Catalog) planDrain(op Operation) (transfers []*Transfer, _ *Error) {
	groups := op.Groups
	if len(groups) == 0 {
		for _, g := range c.GroupsWhere(func(g *Group) bool { return g.Primary == op.Server }) {
			groups = append(groups, g.ID)
		}
	}
	for _, id := range groups {
		if c.Groups[id].Primary == op.Server {
			transfers = append(transfers, op.from(id, Operation{Groups: []GroupID{id}, Server: op.Server}))
		}
	}
	if len(transfers) > 0 && !c.anotherAvailable(op.Server) {
		return nil, refuse("start another, or undrain one", "no server can take over from %s", op.Server)
	}
	return transfers, nil
}

func (c *Catalog) anotherAvailable(than Address) bool {
	for _, s := range c.Servers {
		if s.Available() && s.Address != than {
			return true
		}
	}
	return false
}

// planAdvance always gives a transfer: even if the floor is high enough, the primary may not have seen it yet.
func (c *Catalog) planAdvance(op Operation) ([]*Transfer, *Error) {
	g := c.GroupOf(op.Tenants[0])
	switch {
	case op.To > stamp.Max:
		return nil, refuse("check the value with `tso decode`", "%d would leave too few timestamps before an overflow; the limit is %d", op.To, stamp.Max)
	case op.To.Past(max(g.Ceiling, c.Time)) > maxUnforcedJump && !op.Force:
		return nil, refuse("nothing can undo it, so check the value with `tso decode`, then add --force",
			"%d is a jump of over a day, to %s", op.To, op.To.Time().UTC().Format("2006-01-02 15:04"))
	}
	t := op.from(g.ID, Operation{Tenants: op.Tenants, To: op.To})
	t.Unheld = op.To > g.Ceiling && !op.Force
	return []*Transfer{t}, nil
}

// from returns the transfer that does one source's part of op.
func (op Operation) from(source GroupID, part Operation) *Transfer {
	part.Kind, part.Force, part.Automatic, part.ID = op.Kind, op.Force, op.Automatic, op.ID
	return &Transfer{Operation: part, Source: source}
}
