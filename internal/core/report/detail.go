package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Detail is the part of a Status that concerns one tenant, group or server.
type Detail struct {
	Summary string `json:"summary"`

	// The subject. A tenant's detail sets Tenant and Group, a group's sets Group, and a server's sets Server.
	Tenant ids.TenantID `json:"tenant,omitempty"`
	Group  *Group       `json:"group,omitempty"`
	Server *Server      `json:"server,omitempty"`

	OffsetMS uint64          `json:"offset_ms,omitempty"`      // The tenant's offset.
	Ceiling  stamp.Timestamp `json:"ceiling,omitempty,string"` // The group's ceiling plus the tenant's offset.
	Limit    *Limit          `json:"limit,omitempty"`          // The tenant's limit.

	Members   []Server   `json:"members,omitempty"` // The group's members.
	Leads     []Group    `json:"leads,omitempty"`   // The groups that the server is primary of.
	Transfers []Transfer `json:"transfers"`
	Failovers []Failover `json:"failovers"`

	// From the subject's Activity.
	Usage  *Usage  `json:"usage,omitempty"` // Nil if there are no recent figures.
	Events []Event `json:"events"`          // Newest first.
}

// Detail describes a subject. For the whole cluster the result has only the failovers.
func (r Status) Detail(s Subject) (Detail, error) {
	switch {
	case s.Tenant != 0:
		return r.Tenant(s.Tenant)
	case s.Group != 0:
		return r.Group(s.Group)
	case s.Server != "":
		return r.Server(s.Server)
	}
	return Detail{Failovers: r.Failovers}, nil
}

// Tenant describes where a tenant is, and whether the tenant is being served.
func (r Status) Tenant(id ids.TenantID) (Detail, error) {
	at := slices.IndexFunc(r.Groups, func(g Group) bool { return slices.Contains(g.Tenants, id) })
	if at < 0 {
		return Detail{}, cmp.Or(r.mayNotKnow(fmt.Sprint("tenant ", id)), r.Absence(id))
	}
	d := r.groupDetail(r.Groups[at])
	d.Transfers = where(d.Transfers, func(t Transfer) bool {
		return t.Source == d.Group.ID && (len(t.Tenants) == 0 || slices.Contains(t.Tenants, id))
	})
	d.Tenant, d.Summary = id, fmt.Sprintf("Tenant %d is in group %d, which %s.", id, d.Group.ID, d.Group.servingPhrase())
	if slices.ContainsFunc(d.Transfers, func(t Transfer) bool { return t.State == "sealed" }) {
		d.Summary += " The tenant waits for a transfer to end."
	}
	offset := r.OffsetOf(id)
	d.OffsetMS, d.Ceiling = offset.OffsetMS, d.Group.Ceiling+stamp.Timestamp(offset.OffsetMS)*stamp.Millisecond
	if offset.OffsetMS != 0 {
		d.Summary += fmt.Sprintf(" It has been advanced, and its ceiling is %d (%s UTC).", d.Ceiling, d.Ceiling.Time().UTC().Format(time.DateTime))
	}
	r.describeLimit(&d)
	return d, nil
}

// Group describes a group and its members.
func (r Status) Group(id ids.GroupID) (Detail, error) {
	at := slices.IndexFunc(r.Groups, func(g Group) bool { return g.ID == id })
	if at < 0 {
		group := fmt.Sprint("group ", id)
		return Detail{}, cmp.Or(r.mayNotKnow(group), r.notFound(group, "it may have been merged; `tso group list` lists them"))
	}
	d := r.groupDetail(r.Groups[at])
	d.Summary = fmt.Sprintf("Group %d %s.", id, d.Group.servingPhrase())
	return d, nil
}

// Server describes a server and the groups that it leads. A partial status must have been cut for that server.
func (r Status) Server(address ids.Address) (Detail, error) {
	at := slices.IndexFunc(r.Servers, func(s Server) bool { return s.Address == address })
	if at < 0 {
		return Detail{}, r.notFound("server "+string(address), "`tso status --all` lists them")
	}
	d := Detail{Server: &r.Servers[at], Failovers: where(r.Failovers, func(f Failover) bool { return f.Server == address })}
	d.Leads = WorstFirst(where(r.Groups, func(g Group) bool { return g.Primary == address }))
	d.Transfers = r.Transfers
	if !r.Partial {
		d.Transfers = r.transfersOf(address)
	}
	d.Summary = fmt.Sprintf("Server %s is %s. It is primary of %s and a standby of %d, on a lease of %s.",
		address, d.Server.Condition(), Count(d.Server.Primaries, "group"), r.Totals().StandbyOf[address], Brief(d.Server.LeaseMS))
	if d.Server.Trouble != "" {
		d.Summary += " The store keeps load from it: " + d.Server.Evidence + "."
	}
	return d, nil
}

func (r Status) groupDetail(g Group) Detail {
	d := Detail{
		Group:     &g,
		Transfers: where(r.Transfers, func(t Transfer) bool { return t.touches(g) }),
		Failovers: where(r.Failovers, func(f Failover) bool { return slices.Contains(g.Members, f.Server) }),
	}
	for _, member := range g.Members {
		d.Members = append(d.Members, where(r.Servers, func(s Server) bool { return s.Address == member })...)
	}
	return d
}

// notFound returns the error for a tenant, group or server that the report does not list. Without the leader the report
// may be stale, so the error then does not claim that the thing does not exist.
func (r Status) notFound(thing, next string) error {
	return cmp.Or(r.mayBeBehind(thing), fmt.Errorf("there is no %s; %s", thing, next))
}

// mayBeBehind returns an error if the status cannot vouch that something which it lacks does not exist.
func (r Status) mayBeBehind(thing string) error {
	if r.Store.Leader == "" {
		return fmt.Errorf("%s knows of no %s, but the store has no leader, so it may be behind", r.Store.Reporter, thing)
	}
	if r.Unconfirmed {
		return fmt.Errorf("%s knows of no %s, but the store's leader did not answer, so it may be behind", r.Store.Reporter, thing)
	}
	return nil
}

// mayNotKnow is mayBeBehind for a tenant or a group, which even a leader may not know yet.
func (r Status) mayNotKnow(thing string) error {
	if err := r.mayBeBehind(thing); err != nil || r.WhyNotServing() == "" {
		return err
	}
	return fmt.Errorf("the store cannot tell yet whether there is a %s: %s", thing, r.WhyNotServing())
}

func (t Transfer) touches(g Group) bool { return t.Source == g.ID || t.Target == g.ID }

// servingPhrase returns the predicate of a sentence about the group, such as "is served by S".
func (g Group) servingPhrase() string {
	switch {
	case len(g.Risks) == 0:
		return "is served by " + string(g.Primary)
	case g.Risks[0] == NoPrimary:
		return "has no live primary: its tenants wait"
	}
	risks := List(g.Risks, func(risk Risk) string { return string(risk) })
	return fmt.Sprintf("is served by %s (%s)", g.Primary, strings.Join(risks, "; "))
}

// Text formats the detail for a person. Unless all is set, long lists are truncated.
func (d Detail) Text(all bool) string {
	return aligned(func(w io.Writer) {
		fmt.Fprintln(w, d.Summary)
		if u := d.Usage; u != nil {
			fmt.Fprintf(w, "Over the last 5 s: %.1f requests/s, a longest wait of %gms, and %d refused.\n", u.Rate, u.LongestWaitMS, u.Refused)
		} else if d.Tenant != 0 && !slices.Contains(d.Group.Risks, NoPrimary) {
			fmt.Fprintf(w, "It is not among its primary's busiest. `tso top --tenant %d` measures its load.\n", d.Tenant)
		}
		if g := d.Group; g != nil {
			tenants := Abridge(g.Tenants)
			if all {
				tenants = strings.Trim(fmt.Sprint(g.Tenants), "[]")
			}
			fmt.Fprintf(w, "\ngroup\t%d\nepoch\t%d\npinned\t%t\nrequests/s\t%d\nceiling\t%d (%s UTC, %s)\ntenants\t%s\n", g.ID, g.Epoch, g.Pinned, g.Rate,
				g.Ceiling, g.Ceiling.Time().UTC().Format(time.DateTime), g.Headroom(), tenants)
			table(w, d.Members, all)
		} else {
			table(w, []Server{*d.Server}, all)
		}
		table(w, d.Failovers, all)
		table(w, d.Transfers, all)
		if d.Server != nil {
			excerpt(w, d.Leads, d.Server.Primaries, all)
		}
		table(w, Runs(d.Events, !all), all)
	})
}

func where[T any](items []T, match func(T) bool) []T {
	return OrEmpty(pick(items, func(item T) (T, bool) { return item, match(item) }))
}
