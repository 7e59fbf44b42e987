package msg

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/core/wire"
)

// This file has the servers' reports of their load.

// Load is how busy a server has been in about the last second.
type Load struct {
	Server ids.Address `cbor:"1,keyasint"`
	Total  Usage       `cbor:"3,keyasint"`
	Groups []Usage     `cbor:"2,keyasint"`
	// Tenants holds the server's BusiestTenants, those that it has throttled, and those that a member has asked it to
	// watch, busiest first.
	Tenants []Usage `cbor:"10,keyasint,omitempty"`
	// Queue is set only by releases up to 0.4.0, and not read.
	Queue time.Duration `cbor:"11,keyasint,omitempty"`
	Zones ZoneLoad      `cbor:"20,keyasint,omitzero" since:"3"`
	// Slowdowns has one record for each cause that has held callers up since the last report.
	Slowdowns []slowdown.Record `cbor:"62,keyasint,omitempty" since:"5"`
}

const (
	// BusiestTenants is how many of its busiest tenants a server reports. The fleet's busiest so many are among them.
	BusiestTenants = 20
	// MaxWatched is how many other tenants a server reports at most: enough for a few operators to look at a group each.
	MaxWatched = 128
	// MaxReported is how many tenants a Load holds at most.
	MaxReported = 2 * MaxWatched
)

// Usage is the load of one tenant, one group, or the whole server.
type Usage struct {
	_         struct{}     `cbor:",toarray"`
	Tenant    ids.TenantID // Zero for a group or the server.
	Group     ids.GroupID  // Zero for the server.
	Rate      uint32       // Requests a second.
	Values    uint32       // Timestamps a second. Counted only for a tenant.
	Waits     Waits
	Throttled wire.Reason // Why the tenant was refused for taking too much, if it was.
}

// Waits sums up the requests that a server did not serve at once.
type Waits struct {
	_             struct{} `cbor:",toarray"`
	Refused       uint32
	LongestMicros uint32
}

// Add counts one more request.
func (w *Waits) Add(wait time.Duration, refused bool) {
	w.LongestMicros = max(w.LongestMicros, uint32(wait.Microseconds()))
	if refused {
		w.Refused++
	}
}
