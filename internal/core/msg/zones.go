package msg

import "github.com/ledgerline/tso/internal/base/ids"

// MaxStrays is about how many strays all servers together report at once.
const MaxStrays = 4096

// MaxZoneRates is how many ZoneRates fit a Load beside every possible group.
const MaxZoneRates = 1 << 14

// ZoneLoad is the part of a Load that says where requests came from. Zones are given as their wire.ZoneTag.
type ZoneLoad struct {
	// Local and Crossing are the requests a second from the server's own zone, and from others. They leave out the
	// clients whose zone is unknown.
	Local    uint32 `cbor:"1,keyasint,omitempty"`
	Crossing uint32 `cbor:"2,keyasint,omitempty"`

	Groups []ZoneRate `cbor:"3,keyasint,omitempty"` // In the order of the Load's.
	Strays []Stray    `cbor:"4,keyasint,omitempty"`
}

// ZoneRate is a group's requests a second from one zone.
type ZoneRate struct {
	_     struct{} `cbor:",toarray"`
	Group ids.GroupID
	Zone  uint16
	Rate  uint32
}

// Stray is a tenant whose clients are in one zone, its home, while its primary is in another.
type Stray struct {
	_         struct{} `cbor:",toarray"`
	Tenant    ids.TenantID
	Group     ids.GroupID
	Home      uint16
	PerMinute uint32 // Its requests.
}
