package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Cell is another cluster, to and from which tenants can be transferred.
type Cell struct {
	Name    string        `json:"name"`
	ID      string        `json:"id"` // That of its first cluster, which restores do not change. Empty until it has answered.
	Members []ids.Address `json:"members"`
	Trouble string        `json:"trouble,omitempty"` // Why the leader's latest call to it has failed.
	Unasked bool          `json:"unasked,omitempty"` // This cluster has been restored, and has yet to hear what that cell knows.

	Offered  int    `json:"offered"`  // Tenants that are to go there, and are still served here.
	Leaving  int    `json:"leaving"`  // Tenants that have stopped here, and whose arrival it has not confirmed.
	Reserved int    `json:"reserved"` // Tenants that it is about to send.
	Sent     uint64 `json:"sent"`     // Since this cluster formed, as is Received.
	Received uint64 `json:"received"`

	// Common counts the IDs of which both cells have a tenant. All lie from FirstCommon to LastCommon.
	Common      uint64       `json:"common"`
	FirstCommon ids.TenantID `json:"first_common,omitempty"`
	LastCommon  ids.TenantID `json:"last_common,omitempty"`
	Comparing   bool         `json:"comparing,omitempty"` // The two have yet to compare their IDs.
}

// AwaitsTrust is the Trouble of a cell whose authority is trusted, and which has not answered yet.
const AwaitsTrust = "it has not accepted this cell's certificates yet; run `tso cell add` there, with --authority"

// Activity says in a few words what is going on with the cell.
func (c Cell) Activity() string {
	words := []string{fmt.Sprintf("%d sent", c.Sent), fmt.Sprintf("%d received", c.Received)}
	if c.Offered+c.Leaving > 0 {
		words = append(words, fmt.Sprintf("%d to go", c.Offered+c.Leaving))
	}
	if c.Reserved > 0 {
		words = append(words, fmt.Sprintf("%d about to come", c.Reserved))
	}
	if c.Common > 0 {
		words = append(words, c.InCommon())
	}
	return strings.Join(words, ", ")
}

// InCommon words the IDs that both cells have, if they have any.
func (c Cell) InCommon() string {
	if c.Common == 1 {
		return fmt.Sprintf("ID %d in common", c.FirstCommon)
	}
	return fmt.Sprintf("%d IDs in common, from %d to %d", c.Common, c.FirstCommon, c.LastCommon)
}

func (c Cell) row() (header, cells string) {
	state := "up"
	if c.Trouble != "" {
		state = "out of reach"
	}
	members := strings.Join(List(c.Members, func(a ids.Address) string { return string(a) }), ",")
	return "CELL\tSTATE\tTENANTS\tSTORE", strings.Join([]string{c.Name, state, c.Activity(), members}, "\t")
}

// WithholdingProblem returns why a restored cluster serves no tenant, or "".
func (r Status) WithholdingProblem() string {
	if !r.Withholding {
		return ""
	}
	unasked := pick(r.Cells, func(c Cell) (string, bool) { return c.Name, c.Unasked })
	return fmt.Sprintf("This cluster has been restored, and withholds its %s: it cannot tell which have moved since the backup until it hears from cell %s. "+
		"If a cell has new addresses, give them with `tso cell add`. If it is gone for good, say so with `tso cell remove --force`.",
		Count(r.Withheld, "tenant"), strings.Join(unasked, " and "))
}

func (r Status) cellProblems() (p []string) {
	if r.Withholding {
		p = append(p, r.WithholdingProblem())
	}
	for _, c := range r.Cells {
		switch {
		case c.Trouble == "":
		case c.Leaving > 0:
			p = append(p, fmt.Sprintf("Cell %s has not confirmed the arrival of %s, which this one no longer serves: %s.", c.Name, Count(c.Leaving, "tenant"), c.Trouble))
		default:
			p = append(p, fmt.Sprintf("No transfer to cell %s can go on, and creates may fail: %s.", c.Name, c.Trouble))
		}
	}
	return p
}

// LinkedCell returns the other cell that has a name or an ID, unless it has never answered.
func (s Status) LinkedCell(name string) (_ Cell, found bool) {
	at := slices.IndexFunc(s.Cells, func(c Cell) bool {
		return c.ID != "" && (strings.EqualFold(c.Name, name) || strings.EqualFold(c.ID, name))
	})
	if at < 0 || s.CellID == "" {
		return Cell{}, false
	}
	return s.Cells[at], true
}
