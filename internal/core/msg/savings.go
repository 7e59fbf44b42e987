package msg

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// MaxSavings is the most Savings in one message. They fit MaxUsualBytes.
const MaxSavings = 1024

// Savings is how much of its limits a tenant has left unused, as the time that it takes to save that.
type Savings struct {
	_                struct{} `cbor:",toarray"`
	Tenant           ids.TenantID
	Values, Requests time.Duration
}
