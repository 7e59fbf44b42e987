package admin

import (
	"fmt"

	"github.com/ledgerline/tso/internal/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Report is a status as `tso status` prints it. In JSON, IDs are numbers, timestamps
// are decimal strings, and a list is never null.
type Report struct {
	Problems       []string   `json:"problems"`
	Store          Store      `json:"store"`
	Servers        []Server   `json:"servers"`
	Groups         []Group    `json:"groups"`
	Transfers      []Transfer `json:"transfers"`
	BalancerPaused bool       `json:"balancer_paused"`
}

// Store is the metadata store in a Report.
type Store struct {
	Cluster  string   `json:"cluster"`
	Reporter string   `json:"reporter"` // The member whose view this is.
	Leader   string   `json:"leader"`
	Members  []Member `json:"members"`
	Revision uint64   `json:"revision"`
	LeaseMS  int64    `json:"lease_ms"`
}

// Member is a store member in a Report.
type Member struct {
	Address   string `json:"address"`
	Voter     bool   `json:"voter"`
	Reachable bool   `json:"reachable"`
}

// Server is a timestamp server in a Report.
type Server struct {
	Address   string `json:"address"`
	Zone      string `json:"zone"`
	Alive     bool   `json:"alive"`
	Primaries uint32 `json:"primaries"`
	Draining  bool   `json:"draining"`
	Rate      uint64 `json:"rate"` // Requests a second.
}

// Group is a tenant group in a Report.
type Group struct {
	ID      uint64   `json:"id"`
	Primary string   `json:"primary"`
	Members []string `json:"members"`
	Ceiling uint64   `json:"ceiling,string"`
	Tenants []uint64 `json:"tenants"`
	Epoch   uint64   `json:"epoch"`
	Pinned  bool     `json:"pinned"`
	Rate    uint64   `json:"rate"`
}

// Transfer is an unfinished transfer in a Report, or a planned one.
type Transfer struct {
	Kind    string   `json:"kind"`
	Source  uint64   `json:"source"`
	Target  uint64   `json:"target"`
	State   string   `json:"state"` // "queued" or "sealed".
	Tenants []uint64 `json:"tenants"`
	Server  string   `json:"server"`
	Members []string `json:"members,omitempty"`
}

// NewReport diagnoses a status.
func NewReport(p *tsov1.StatusResponse) Report {
	store := p.GetStore()
	r := Report{
		Store: Store{
			Cluster: fmt.Sprintf("%016x", store.GetCluster()), Reporter: store.GetReporter(), Leader: store.GetLeader(),
			Revision: store.GetRevision(), LeaseMS: store.GetLeaseMs(),
			Members: list(store.GetMembers(), func(m *tsov1.Member) Member { return Member{m.Address, m.Voter, m.Reachable} }),
		},
		Servers: list(p.Servers, func(s *tsov1.Server) Server {
			return Server{s.Address, s.Zone, s.Alive, s.Primaries, s.Draining, s.Rate}
		}),
		Groups: list(p.Groups, func(g *tsov1.Group) Group {
			return Group{g.Id, g.Primary, orEmpty(g.Members), g.Ceiling, orEmpty(g.Tenants), g.Epoch, g.Pinned, g.Rate}
		}),
		Transfers:      Transfers(p.Transfers),
		BalancerPaused: p.BalancerPaused,
	}
	r.Problems = orEmpty(append(r.storeProblems(), r.serviceProblems()...))
	return r
}

// Transfers returns transfers as they are printed.
func Transfers(transfers []*tsov1.Transfer) []Transfer {
	return list(transfers, func(t *tsov1.Transfer) Transfer {
		state := "queued"
		if t.Sealed {
			state = "sealed"
		}
		return Transfer{t.Kind, t.Source, t.Target, state, orEmpty(t.Tenants), t.Server, t.Members}
	})
}

func (t Transfer) String() string {
	what := fmt.Sprintf("group %d", t.Source)
	if len(t.Tenants) > 0 {
		what = fmt.Sprintf("%s of %s", Some("tenant", t.Tenants), what)
	}
	switch {
	case t.Target != 0:
		return fmt.Sprintf("%s %s into group %d", t.Kind, what, t.Target)
	case t.Kind == "assign":
		return fmt.Sprintf("assign %s to %s", what, abridge(t.Members))
	case t.Kind == "drain":
		return fmt.Sprintf("drain %s from %s", what, t.Server)
	case t.Server != "":
		return fmt.Sprintf("%s of %s to %s", t.Kind, what, t.Server)
	}
	return t.Kind + " " + what
}

func list[To, From any](from []From, each func(From) To) []To {
	return orEmpty(convert.Each(from, each))
}

func orEmpty[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
