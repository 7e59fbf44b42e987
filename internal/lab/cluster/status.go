package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Status is the output of `tso status --json`, as any outside tool would read it.
type Status struct {
	Store struct {
		Leader   string   `json:"leader"`
		Members  []Member `json:"members"`
		Revision uint64   `json:"revision"`
		LeaseMS  int64    `json:"lease_ms"`
	} `json:"store"`
	Servers   []Server   `json:"servers"`
	Groups    []Group    `json:"groups"`
	Transfers []Transfer `json:"transfers"`
	Offsets   []Offset   `json:"offsets"`

	FailoverCount uint64     `json:"failover_count"`
	Failovers     []Failover `json:"failovers"` // The latest, newest first.
}

// Failover is a server's loss of its groups, in a Status.
type Failover struct {
	Server string `json:"server"`
}

// Member is a store member in a Status.
type Member struct {
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
}

// Server is a timestamp server in a Status.
type Server struct {
	Address   string `json:"address"`
	Zone      string `json:"zone"`
	Alive     bool   `json:"alive"`
	Primaries int    `json:"primaries"`
	LeaseMS   int64  `json:"lease_ms"`
	Resting   bool   `json:"resting"`
}

// Group is a tenant group in a Status.
type Group struct {
	ID      uint64   `json:"id"`
	Primary string   `json:"primary"`
	Members []string `json:"members"`
	Ceiling uint64   `json:"ceiling,string"`
	Tenants Tenants  `json:"tenants"`
	Epoch   uint64   `json:"epoch"`
}

// Tenants is a list of IDs, each of which JSON gives as a number or as a string.
type Tenants []uint64

// UnmarshalJSON reads both forms.
func (t *Tenants) UnmarshalJSON(text []byte) error {
	var tenants []ids.TenantID
	err := json.Unmarshal(text, &tenants)
	*t = make(Tenants, len(tenants))
	for i, tenant := range tenants {
		(*t)[i] = uint64(tenant)
	}
	return err
}

// Offset is the offset of an advanced tenant in a Status.
type Offset struct {
	Tenant    ids.TenantID `json:"tenant"`
	OffsetMS  uint64       `json:"offset_ms"`
	Advancing bool         `json:"advancing"`
}

// Transfer is an unfinished move, merge, split or handover in a Status.
type Transfer struct {
	Kind   string `json:"kind"`
	Source uint64 `json:"source"`
	Target uint64 `json:"target"`
	State  string `json:"state"` // "queued" or "sealed"
}

// Server returns the server at an address, or the zero Server.
func (s Status) Server(address string) Server {
	return find(s.Servers, func(server Server) bool { return server.Address == address })
}

// Group returns the group with an ID, or the zero Group.
func (s Status) Group(id uint64) Group {
	return find(s.Groups, func(g Group) bool { return g.ID == id })
}

// GroupOf returns the group that holds a tenant, or the zero Group.
func (s Status) GroupOf(tenant uint64) Group {
	return find(s.Groups, func(g Group) bool { return slices.Contains(g.Tenants, tenant) })
}

func find[T any](items []T, match func(T) bool) (found T) {
	if i := slices.IndexFunc(items, match); i >= 0 {
		found = items[i]
	}
	return found
}

// Status asks the store for the state of the cluster.
func (c *Cluster) Status(ctx context.Context) (Status, error) {
	var status Status
	out, err := c.Run(ctx, "status", "--json")
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal([]byte(out), &status); err != nil {
		return status, fmt.Errorf("read the output of tso status: %w", err)
	}
	return status, nil
}

// WaitStatus polls until check returns nil for a status, and returns that status. With an error, it returns the
// last status that it saw.
func (c *Cluster) WaitStatus(ctx context.Context, check func(Status) error) (status Status, err error) {
	err = poll(ctx, func() error {
		latest, err := c.Status(ctx)
		if err != nil {
			return err
		}
		status = latest
		return check(status)
	})
	return status, err
}
