package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/report"
)

// Package cells decides which cell has a tenant. This file has the operators' commands that concern it. cells_depart.go deletes
// the tenants that leave, and cells_arrive.go creates those that come.

// These kinds exist from version.Cells on. They all use Operation.Cell.
const (
	AddCell    Kind = "cell add"    // Links the cell that has given the Answer at Members, under a Name.
	RemoveCell Kind = "cell remove" // Ends all dealings with the cell of a Name. Force does so though that may strand a tenant.
	Offer      Kind = "transfer"    // Offers Tenants to the cell of a Name, or with no name ends their offers.

	// Exchange is the leader's own. It takes in another cell's Call or Answer, or else only makes the next call To a cell.
	Exchange Kind = "exchange"
	// Depart is only the kind of a transfer. It deletes Tenants, which go To a cell, or have gone already if that is cells.Here.
	Depart Kind = "depart"
)

// CellOperands are the operands of those kinds.
type CellOperands struct {
	Name   string        `cbor:"1,keyasint,omitempty"`
	To     cells.Index   `cbor:"2,keyasint,omitempty"`
	Call   *cells.Call   `cbor:"3,keyasint,omitempty"`
	Answer *cells.Answer `cbor:"4,keyasint,omitempty"`
	// Authority is trusted for the cell of an AddCell, which then needs no Answer yet.
	Authority []byte `cbor:"6,keyasint,omitempty"`
	// Adopted are the tenants of a Create that other cells have deleted. The leader adds them.
	Adopted []cells.Record `cbor:"7,keyasint,omitempty"`
	// Unasked has a bit for each linked cell that has not answered for the tenants of a forced Create.
	Unasked uint64 `cbor:"8,keyasint,omitempty"`
	// Compared is for an Exchange that has no Call or Answer.
	Compared *cells.Comparison `cbor:"9,keyasint,omitempty"`
	// So is Renewal.
	Renewal *cells.Renewal `cbor:"19,keyasint,omitempty" since:"6"`
	// Recollected are the cells that servers' files name. The leader adds them to a Restore.
	Recollected []cells.Contact `cbor:"5,keyasint,omitempty"`

	// Pasts are taken over by an Exchange. If it names a cell as To, Adopted are where its tenants have gone on to, and EmptiedAt
	// replaces that cell's.
	Pasts     *cells.Pasts `cbor:"10,keyasint,omitempty" since:"6"`
	EmptiedAt uint64       `cbor:"11,keyasint,omitempty" since:"6"`
	// Replaced are withheld tenants that an Exchange deletes, since their IDs have passed to another cell.
	Replaced []ids.TenantID `cbor:"13,keyasint,omitempty" since:"6"`
	// Raised are offsets that it gives to withheld tenants, whose IDs the cell To has had ahead.
	Raised []cells.Offset `cbor:"18,keyasint,omitempty" since:"6"`
	// The leader says of the cell of a RemoveCell whether it has answered that it has tenants, has agreed to retire, or could not be asked.
	RunsOn  bool `cbor:"12,keyasint,omitempty" since:"6"`
	Retired bool `cbor:"16,keyasint,omitempty" since:"6"`
	Lost    bool `cbor:"14,keyasint,omitempty" since:"6"`
	// Above is an operator's word that no tenant of that cell has passed it.
	Above stamp.Timestamp `cbor:"17,keyasint,omitempty" since:"6"`
}

// host is the catalog as package cells sees it.
type host struct {
	*Catalog
	queued map[ids.TenantID]bool // The tenants that commands are about to make.
}

func (c *Catalog) host() host { return host{c, c.queuedCreations()} }

func (h host) Self() cells.Contact {
	return cells.Contact{ID: h.Line(), Cluster: h.Cluster, Generation: uint64(h.Horizon.RestoredAt / stamp.Second), Members: h.Membership.Members}
}

func (h host) Founded() bool { return len(h.Groups) > 0 }

func (h host) Now() (ids.Position, stamp.Timestamp, stamp.Timestamp) {
	return h.Applied, h.Time, h.Horizon.Time
}

func (h host) Has(tenant ids.TenantID) bool { return h.Owners.Of(tenant) != 0 || h.queued[tenant] }

func (h host) TermsOf(tenant ids.TenantID) cells.Terms {
	offset, _ := h.OffsetOf(tenant)
	rates := h.Limits[tenant]
	return cells.Terms{Offset: max(offset, h.Offsets[tenant].Announced), Requests: rates.Requests, Values: rates.Values}
}

func (h host) Unreserved(tenants []ids.TenantID) { h.mayArchive(tenants...) }

// Greeting returns the call that tells a cell of this one. With ID zero it only asks who is there.
func (c *Catalog) Greeting(to ids.ClusterID) *cells.Call { return c.Cells.Greeting(c.host(), to) }

// Glance answers another cell's call, unless that takes an Exchange.
func (c *Catalog) Glance(call *cells.Call) *cells.Answer {
	if err := c.CheckCellsWork(); err != nil {
		return &cells.Answer{Problem: err.Error()}
	}
	return c.Cells.Glance(c.host(), call)
}

// IsNews reports whether the answer to a greeting takes an Exchange.
func (c *Catalog) IsNews(a *cells.Answer) bool {
	return a.Check() == nil && c.Cells.IsNews(c.host(), a.Header)
}

// Reinstated is cells.State.Reinstated.
func (c *Catalog) Reinstated(header cells.Header) (_ cells.Header, later cells.Contact) {
	if len(c.Groups) == 0 || len(header) == 0 {
		return nil, later
	}
	return c.Cells.Reinstated(c.host(), header)
}

// TakesRenewal reports whether an Exchange with a renewal would have any effect.
func (c *Catalog) TakesRenewal(r *cells.Renewal) bool {
	return c.Version >= version.RenewedCells && c.Cells.TakesRenewal(r) && !slices.ContainsFunc(r.Vouchers, c.isRevoked)
}

// CheckCellsWork returns an error if this cluster cannot be a cell.
func (c *Catalog) CheckCellsWork() *Error {
	switch {
	case !c.hasCells():
		return refuse("run `tso upgrade finalize` on it first", "cluster %s is at version %d, which has no cells", c.Cluster.Hex(), c.Version)
	case c.IsDrill():
		return refuse("use the real cluster", "cluster %s is a drill, and so no cell", c.Cluster.Hex())
	}
	return nil
}

func (c *Catalog) hasCells() bool { return c.Version >= version.Cells }

// Line returns the ID of the cell that a restore of b is.
func (b *Backup) Line() ids.ClusterID { return cmp.Or(b.Founder, b.RestoredFrom.Replaced(), b.Cluster) }

// CellNamed returns the cell that an operator means.
func (c *Catalog) CellNamed(name string) (cells.Index, *Error) {
	at, found := c.Cells.Named(name)
	if found {
		return at, nil
	}
	if known := report.List(c.Cells.Others(), cells.Contact.Label); len(known) > 0 {
		return 0, refuse("it knows "+strings.Join(known, ", "), "this cluster knows no cell %.80q", name)
	}
	return 0, refuse("tell it of one with `tso cell add NAME ADDRESSES`", "this cluster knows no cell %.80q", name)
}

// checkCellCommand checks an AddCell, a RemoveCell or an Offer.
func (c *Catalog) checkCellCommand(op Operation) *Error {
	if err := c.CheckCellsWork(); err != nil {
		return err
	}
	operands := cmp.Or(op.Cell, new(CellOperands))
	if op.Kind == AddCell {
		if operands.Authority != nil && !c.Cells.HasRoomToTrust(authorityOf(op)) {
			return refuse("remove some cells", "a cluster can trust %d other authorities at most", cells.MaxCells)
		}
		if operands.Authority != nil && operands.Answer == nil {
			return nil
		}
		answer := cmp.Or(operands.Answer, new(cells.Answer))
		if err := c.Cells.CheckAdd(c.host(), operands.Name, op.Members, answer.Header); err != nil {
			return refuse("`tso cell list` shows the cells", "%v", err)
		}
		return nil
	}
	if op.Kind == Offer && operands.Name == "" {
		return c.checkOffer(op.Tenants, cells.Here)
	}
	at, err := c.CellNamed(operands.Name)
	switch {
	case op.Kind == RemoveCell && !op.Force && operands.Above != 0:
		return refuse("add --force if it is gone for good", "nothing was removed: --above is for a cell that is lost")
	case c.Cells.Awaits(operands.Name) && op.Kind == RemoveCell && (op.Force || !c.awaitsTrust()):
		return c.checkAwaitedLoss(at, *operands)
	case c.Cells.Awaits(operands.Name):
		return refuse("run `tso cell add` there, with this cell's ca.crt as --authority", "cell %s does not trust this one yet", operands.Name)
	case err != nil:
		return err
	case op.Kind == Offer:
		return c.checkOffer(op.Tenants, at)
	case at == cells.Here:
		return refuse("run the command on the other cells", "%s is this cell itself", operands.Name)
	case op.Force:
		return c.checkLoss(&c.Cells.Cells[at], operands)
	case len(c.Cells.Cells[at].Leaving) > 0:
		return refuse("let it come back, or give --force if it is gone for good", "cell %s has not confirmed the arrival of %s, which nobody would then serve",
			operands.Name, report.Count(len(c.Cells.Cells[at].Leaving), "tenant"))
	case c.Cells.Cells[at].AskFrom != 0:
		return refuse("let it answer. Give --force only if it is gone for good, will never be restored, and this cluster's restore had an --advanced-to "+
			"for every advanced tenant that has gone there or come from there since the backup; otherwise restore again, with those",
			"cell %s has not said which tenants have moved since the backup, or how far they were advanced, so both might serve one, or one might go back", operands.Name)
	}
	return nil
}

// checkEmptied refuses a RemoveCell whose cell has had a tenant since the leader asked it. A dry run takes nothing over, so it is
// not held to this.
func (c *Catalog) checkEmptied(op Operation) *Error {
	if op.Kind != RemoveCell || op.Force || op.Cell == nil || c.Version < version.InheritedPasts || len(c.Groups) == 0 {
		return nil
	}
	at, _ := c.Cells.Named(op.Cell.Name)
	//plant:pasts-removal-unchecked cond = true
	if at == cells.Here || c.Cells.Cells[at].Standing != cells.Linked || c.Cells.Cells[at].IsEmptied() {
		return nil
	}
	return refuse("see that nothing creates tenants there or sends them there, and repeat the command", "nothing was removed: cell %s is still in use", op.Cell.Name)
}

// checkOffer refuses an offer, unless each tenant is here, has gone to that very cell, or has been deleted while others remain.
func (c *Catalog) checkOffer(tenants []ids.TenantID, to cells.Index) *Error {
	if len(tenants) == 0 {
		return refuse("name at least one", "a transfer needs tenants")
	}
	if to != cells.Here && c.movesAsTenants()+c.Owners.Len()+c.offered()+len(tenants) > MaxTenants {
		return refuse("transfer fewer at a time, or delete some tenants",
			"the record of the tenants that have moved takes the room of %d, and a cluster has room for %d in all", c.movesAsTenants(), MaxTenants)
	}
	if to != cells.Here && c.Cells.Cells[to].Standing != cells.Linked {
		return refuse("run `tso cell add` for it", "this cluster has no link to cell %s", c.Cells.Cells[to].Label())
	}
	skipsDeleted := c.Version >= version.OffersSkipDeleted && slices.ContainsFunc(tenants, func(t ids.TenantID) bool { return c.Owners.Of(t) != 0 })
	for _, tenant := range tenants {
		if at := c.Cells.Moves.Of(tenant).To; c.Owners.Of(tenant) != 0 || to != cells.Here && at == to || skipsDeleted && at == cells.Here && c.DeletedAt(tenant) != 0 {
			continue
		}
		problem, next := report.NoTenant(tenant, c.DeletedAt(tenant))
		return cmp.Or(c.checkNotElsewhere(Operation{Kind: Offer}, tenant), refuse(next, "%s", problem))
	}
	return nil
}

// movesAsTenants returns how many of the tenants that a cluster can have its record of moves takes the room of. A tenant with a
// random ID takes tenantBytes, and its move about twice that. Moves of consecutive IDs take next to nothing.
func (c *Catalog) movesAsTenants() int {
	const tenantBytes = 9
	return c.Cells.Moves.Bytes() / tenantBytes
}

func (c *Catalog) offered() (tenants int) {
	for i := range c.Cells.Cells {
		tenants += c.Cells.Cells[i].Offered.Len()
	}
	return tenants
}

func authorityOf(op Operation) cells.Authority {
	return cells.Authority{Name: op.Cell.Name, Certificates: op.Cell.Authority, Members: op.Members}
}

func (c *Catalog) startCellCommand(op Operation) {
	operands := cmp.Or(op.Cell, new(CellOperands))
	at, _ := c.Cells.Named(operands.Name)
	switch op.Kind {
	case AddCell:
		if operands.Authority != nil {
			c.Cells.Trust(c.host(), authorityOf(op))
		}
		if operands.Answer != nil {
			_ = c.Cells.Add(c.host(), operands.Name, op.Members, operands.Answer.Header) // checkCellCommand has tried it.
		}
	case RemoveCell:
		c.Cells.Distrust(operands.Name, 0)
		if at != cells.Here {
			c.noteFate(&c.Cells.Cells[at], operands)
			c.Cells.Remove(c.host(), at)
		} else {
			c.noteFate(standInFor(operands.Name), operands)
			c.Cells.Forgotten = max(c.Cells.Forgotten, operands.Above)
		}
		c.settleMoves()
	case Offer:
		c.Cells.Offer(slices.DeleteFunc(slices.Clone(op.Tenants), func(t ids.TenantID) bool { return c.Owners.Of(t) == 0 }), at)
	}
}

// WhereElse words where a tenant is, if it has moved to another cell or cannot be told yet.
func (c *Catalog) WhereElse(tenant ids.TenantID) string {
	if tenant == 0 || c.Cells.IsZero() {
		return ""
	}
	if err := c.checkWhereabouts(Operation{Tenants: []ids.TenantID{tenant}}); err != nil {
		return err.Error()
	}
	return ""
}

// checkWhereabouts refuses a command that names a tenant of another cell, and any that needs the tenants while they are withheld.
func (c *Catalog) checkWhereabouts(op Operation) *Error {
	if c.Cells.IsZero() {
		return nil
	}
	if c.Cells.Withholding && (len(op.Tenants) > 0 || op.Kind == Merge) {
		return c.refuseWhileWithholding()
	}
	if op.Kind == Offer {
		return nil
	}
	//plant:retired-cell-creates cond = false
	if heirs := c.Cells.Heirs(); op.Kind == Create && len(heirs) > 0 {
		return refuse("create it in another cell. To use this one again, run `tso cell add` for it there; "+
			"or if that cell is gone for good, remove it from the others, and from this one with --force",
			"nothing was created: this cell has been retired by cell %s, which may answer under its ID", strings.Join(heirs, " and "))
	}
	for _, tenant := range op.Tenants {
		//plant:cells-created-twice cond = false
		if err := c.checkNotElsewhere(op, tenant); err != nil {
			return err
		}
	}
	return nil
}

func (c *Catalog) refuseWhileWithholding() *Error {
	return refuse("it goes on asking. If one has new addresses, give them with `tso cell add`; if it is gone for good, say so with `tso cell remove --force`",
		"the restored cluster serves no tenant yet: it cannot tell which have moved since the backup until it hears from cell %s", strings.Join(c.Cells.Unanswered(), " and "))
}

// MovedProblem begins the refusal of a command on a tenant that lives in another cell, after "tenant ID".
const MovedProblem = "has moved to cell"

func (c *Catalog) checkNotElsewhere(op Operation, tenant ids.TenantID) *Error {
	if c.Owners.Of(tenant) != 0 {
		return nil
	}
	w := c.Cells.Find(tenant)
	switch {
	case w.Expected && op.Kind == Create:
		return refuse("choose another ID", "tenant %d is on its way here from another cell", tenant)
	case w.Expected:
		return busy("tenant %d is on its way here from another cell", tenant)
	case !w.Left:
		return nil
	}
	problem := fmt.Sprintf("tenant %d %s %s", tenant, MovedProblem, w.Cell.Label())
	if at, _ := c.Cells.WithID(w.Cell.ID); c.Cells.Cells[at].Standing != cells.Removed {
		return refuse("give the command there, with --store "+joinAddresses(w.Cell.Members), "%s", problem)
	}
	if op.Kind == Create && op.To != 0 {
		return nil
	}
	return refuse("if no other cell has it, create it with --above, and a value that it cannot have passed", "%s, which has been removed", problem)
}

func joinAddresses(addresses []ids.Address) string {
	return strings.Join(report.List(addresses, func(a ids.Address) string { return string(a) }), ",")
}

// exchange carries out an Exchange. The outcome takes what there is to say to the other cell, so that it leaves only once the
// leader has confirmed it like a command: old disks must not undo what another cell has acted on.
func (c *Catalog) exchange(request RequestID, operands *CellOperands, outcome *Outcome) {
	outcome.Err = c.CheckCellsWork()
	switch {
	case outcome.Err != nil || operands == nil:
		return
	case operands.Call != nil:
		outcome.Answer = c.Cells.Hear(c.host(), operands.Call)
	case len(c.Groups) == 0:
		return
	case operands.Pasts != nil:
		c.takePasts(operands)
	case operands.Replaced != nil || operands.Raised != nil:
		if c.Cells.Withholding && int(operands.To) < len(c.Cells.Cells) {
			c.host().Inherit(c.Cells.Cells[operands.To].Contact, 0, operands.Raised)
		}
		c.dropReplaced(operands.Replaced)
	case operands.Renewal != nil:
		c.Cells.Renew(operands.Renewal)
		c.Cells.UndoRenewals(c.isRevoked)
		c.record(Event{Kind: MoveEvent, What: "followed a change of the authorities of cell " + operands.Renewal.Cell.Hex(), By: "cell"})
	case operands.Compared != nil:
		c.Cells.TakeComparison(operands.Compared)
	case operands.Answer != nil:
		from, placed := c.Cells.Take(c.host(), operands.Answer)
		c.queueDepartures(request, from, placed)
		outcome.calls = from
	case int(operands.To) < len(c.Cells.Cells):
		outcome.calls = operands.To
	}
	if operands.Call == nil {
		c.settleMoves()
	}
}

// nextCall returns the next call to a cell, unless tenants are still being sealed on its last answer.
func (c *Catalog) nextCall(to cells.Index) *cells.Call {
	//plant:cells-call-overtakes-seal drop term2
	if to == cells.Here || slices.ContainsFunc(c.Transfers, func(t *Transfer) bool { return !t.ended && t.Kind == Depart && t.Cell.To == to }) {
		return nil
	}
	return c.Cells.Compose(c.host(), to)
}
