package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// The leader checks an attempt at a command before it proposes it, and again before it answers. It does so at every cluster version.
//
// Other entries come between the first check and the command's own. From version.GuardsInLog the catalog therefore repeats that check
// as it applies the entry. Below that version, two rules keep its finding true. A command that is accepted after the attempt's Basis,
// and names the same things, supersedes it. And the leader waits for the transfers of any that was accepted before.
// spec/guards.pml models this.

// Review returns the operation that a leader should propose for an attempt at a command, or else the attempt's outcome.
// Now is the store's time, or zero if that is not known.
func (c *Catalog) Review(op Operation, now stamp.Timestamp) (Operation, *Outcome) {
	for op.Kind == Drain && c.drainFellShort(op.ID) && c.checkID(op) == nil {
		op.ID = op.digest() | 1
	}
	var err *Error
	switch {
	case c.Carries(op):
	case op.Kind == Create && op.To != 0:
		return c.reviewCreateAbove(op.normalized(), now)
	case op.Kind == Create && op.MustChange, op.Kind == Split:
		err = c.reviewGuards(op.normalized(), now)
	case op.Churn():
		err = cmp.Or(c.checkNoneAwaited(op), c.checkBoundIsTrue(op))
	case op.Kind == Advance:
		err = c.checkGuards(op, now)
	case op.is(AddMember, RemoveMember):
		err = c.reviewMemberChange(op)
	}
	return op, failure(err)
}

// reviewGuards is checkGuards for a leader, whose finding must last until the entry is applied.
func (c *Catalog) reviewGuards(op Operation, now stamp.Timestamp) *Error {
	if op.Basis != nil && c.Applied.Before(*op.Basis) { // The commands up to the Basis would supersede nothing.
		return c.checkBasis(op)
	}
	//plant:review-overtakes-transfer drop arg2
	return cmp.Or(c.checkNoneAwaited(op), c.checkConflicts(op), c.checkGuards(op, now))
}

// checkGuards refuses a normalized operation that the catalog could carry out, but that its operator is unlikely to have meant.
func (c *Catalog) checkGuards(op Operation, now stamp.Timestamp) *Error {
	switch {
	case op.Kind == Create && op.To != 0:
		return cmp.Or(c.checkAbove(op, now), c.checkNoJump(op, now), c.checkNotAncient(op))
	case op.Kind == Create:
		return c.checkNeverDeleted(op)
	case op.Kind == Advance:
		return c.checkNotAncient(op)
	case op.Kind == Split && len(op.Tenants) > 0 && len(op.Groups) == 1:
		return c.checkSplitIsNoPart(op)
	}
	return nil
}

// checkGuardsInLog is checkGuards as a rule of the log. It judges a command once, since its first steps change what the guards see.
// An attempt with no Basis has asked not to be compared with what came before it.
func (c *Catalog) checkGuardsInLog(op Operation) *Error {
	//plant:guards-only-in-review cond = true
	if c.Version < version.GuardsInLog || op.Basis == nil || c.acceptedAs(op.ID) != nil {
		return nil
	}
	return c.checkGuards(op, c.Time)
}

func failure(err *Error) *Outcome {
	if err == nil {
		return nil
	}
	return &Outcome{Err: err}
}

func (c *Catalog) reviewCreateAbove(op Operation, now stamp.Timestamp) (Operation, *Outcome) {
	if err := c.checkID(op); err != nil {
		return op, failure(err)
	}
	if op.Basis != nil && c.Applied.Before(*op.Basis) {
		return op, failure(c.checkBasis(op))
	}
	later, begun := c.sinceFirstStep(op)
	if !begun {
		return op, failure(c.reviewGuards(op, now))
	}
	if err := c.checkNoneAwaited(op); err != nil {
		return op, failure(err)
	}
	if !c.isDisturbed(op, later) {
		return op, failure(c.checkAbove(op, now))
	}
	if rest := c.remainderOf(op, later); len(rest.Tenants) > 0 {
		return c.Review(rest, now)
	}
	outcome := &Outcome{Command: op.ID}
	if earlier := c.acceptedAs(op.ID); earlier != nil {
		outcome.Unchanged, outcome.Compared = earlier.Unchanged, c.compares(op.ID)
	}
	return op, outcome
}

// sinceFirstStep reports whether an earlier attempt has begun a Create, and returns the commands that may have followed it.
// Below version.CommandOutcomes that attempt has left only its event, and its tenants' offsets.
func (c *Catalog) sinceFirstStep(op Operation) (later []Accepted, begun bool) {
	if c.acceptedAs(op.ID) != nil {
		return c.acceptedAfter(op.ID), true
	}
	lacksOffset := func(t ids.TenantID) bool { return c.Offsets[t].InUse == 0 || c.shortfall(t, op.To) > 0 }
	if c.Version >= version.CommandOutcomes || op.Began == nil || c.History.commandAt(op.ID) < 0 || slices.ContainsFunc(op.Tenants, lacksOffset) {
		return nil, false
	}
	return c.Accepted[c.firstAcceptedAfter(*op.Began):], true
}

// checkNoneAwaited makes a Create or a Delete wait while one of its tenants is about to be made.
func (c *Catalog) checkNoneAwaited(op Operation) *Error {
	if at := slices.IndexFunc(op.Tenants, c.awaited()); at >= 0 {
		return busy("tenant %d is being created", op.Tenants[at])
	}
	return nil
}

// checkBoundIsTrue refuses a Delete of a tenant that does not exist, if the cluster remembers no deletion. It would give a bound
// for any ID, even one that another cluster serves.
func (c *Catalog) checkBoundIsTrue(op Operation) *Error {
	if !op.GetsBound || c.Version >= version.CommandOutcomes || c.acceptedAs(op.ID) != nil {
		return nil
	}
	if at := slices.IndexFunc(op.Tenants, func(t ids.TenantID) bool { return c.Owners.Of(t) == 0 }); at >= 0 {
		return refuse("check the ID, and --store", "nothing was deleted: cluster %s has no tenant %d, and so can give no bound", c.Cluster.Hex(), op.Tenants[at])
	}
	return nil
}

// checkAbove refuses a Create that would advance a tenant which exists, since that may be another database's. The margin is
// for a value that the tenant has just been given, and moves it no further than any transfer may.
func (c *Catalog) checkAbove(op Operation, now stamp.Timestamp) *Error {
	for tenant, owner := range c.Owners.OfEach(op.Tenants) {
		g := c.Groups[owner]
		if g != nil && !op.MustChange && c.floorFor(tenant, op.To) > max(g.Floor, g.Passed, c.Time, now)+timeMargin {
			return refuse("check the ID, and use `tso tenant advance` if that tenant is the one to move",
				"nothing was created: tenant %d exists already, and its timestamps have not passed %d", tenant, op.To)
		}
	}
	return nil
}

// isDisturbed reports whether a Create that an earlier attempt began could undo a later command, or be refused, if it were
// planned afresh.
func (c *Catalog) isDisturbed(op Operation, later []Accepted) bool {
	if c.acceptedAs(op.ID) == nil { // Nothing shows that it was ever valid.
		return slices.ContainsFunc(later, func(a Accepted) bool { return a.Kind == Delete && a.namesSameAs(op) })
	}
	_, err := c.planTransfers(op)
	return err != nil || slices.ContainsFunc(later, func(a Accepted) bool { return a.namesSameAs(op) })
}

// remainderOf returns, as a command of its own, what is left of such a Create: the tenants that it has not made, and that no
// later command has deleted.
func (c *Catalog) remainderOf(op Operation, since []Accepted) Operation {
	own := c.changedBy(op.ID)
	op.Tenants = slices.DeleteFunc(slices.Clone(op.Tenants), func(t ids.TenantID) bool { return c.Owners.Of(t) != 0 && contains(own, t) })
	for _, later := range since {
		if later.Kind == Delete && overlap(later.Tenants, op.Tenants) {
			op.Tenants = slices.DeleteFunc(op.Tenants, func(t ids.TenantID) bool { return contains(later.Tenants, t) })
		}
	}
	if _, err := c.planTransfers(op); err != nil {
		op.Target = 0 // The group has meanwhile filled up, or been merged away.
	}
	op.ID = op.digest() | 1
	return op
}

// checkSplitIsNoPart refuses a Split that would pass for the repeat of an earlier one, though that took other tenants too.
func (c *Catalog) checkSplitIsNoPart(op Operation) *Error {
	made := c.splitResult(op)
	if made == 0 || c.tenants[made].Len() == len(op.Tenants) {
		return nil
	}
	return refuse("split that group", "tenant %d is in group %d, not in group %d", op.Tenants[0], made, op.Groups[0])
}

// reviewMemberChange refuses a change of members that a later one has called off, or that comes too late. The log does not hold
// a Replacement, so only the leader can compare that.
func (c *Catalog) reviewMemberChange(op Operation) *Error {
	if op.Began != nil {
		since := op
		since.Basis = op.Began
		for later := range c.rivalsOf(since) {
			opposes := op.Kind == RemoveMember && later.Kind == AddMember && later.Server == op.Server || later.Kind == RemoveMember && later.Server == op.Newcomer()
			if opposes && !later.Failed {
				return refuse("see `tso member list`, and give the command anew if it is still wanted", "it was called off by a later `tso %s %s`", later.Kind, later.Server)
			}
		}
	}
	return c.checkBasis(op)
}

// Newcomer returns the address that a change of members adds, or "".
func (op Operation) Newcomer() ids.Address {
	if op.Kind == AddMember {
		return op.Server
	}
	return op.Replacement
}

// drainFellShort reports whether a command is a Drain that has succeeded in the log, though its server has groups. Below
// version.CarriedCommands that happens if the groups were vacant when their turn came, and a drain with a new ID must follow.
func (c *Catalog) drainFellShort(id uint64) bool {
	a := c.acceptedAs(id)
	if a == nil || a.Kind != Drain || !a.Done || a.Carried {
		return false
	}
	s := c.Servers[a.Server]
	return s != nil && s.Draining && c.Leads(a.Server) > 0
}

// Confirm returns the outcome that a leader should give for one from the log. It turns a success into Busy while the promise
// that the command makes is not yet true.
func (c *Catalog) Confirm(outcome Outcome) Outcome {
	a := c.acceptedAs(outcome.Command)
	if outcome.Err != nil || a == nil {
		return outcome
	}
	if c.drainFellShort(a.ID) {
		outcome.Err = busy("server %s still has groups", a.Server)
	}
	if a.Kind != Pin && a.Kind != Pause {
		return outcome
	}
	for _, t := range c.Transfers {
		balances := t.Automatic && !t.Force
		pinned := func(id ids.GroupID) bool { return contains(a.Groups, id) && c.Groups[id] != nil && c.Groups[id].Pinned }
		if balances && (a.Kind == Pause && c.BalancerPaused && t.Request == 0 || pinned(t.Source) || pinned(t.Target)) {
			outcome.Err = busy("the balancer's %s from group %d has not ended", t.Kind, t.Source)
		}
	}
	return outcome
}
