package client

import (
	"errors"

	"github.com/ledgerline/tso/internal/core/client/batch"
)

// A core knows one cluster. If its shell has others too, it waits for no tenant that may be in one of those, but ends the calls.
// A call for a tenant that has left ends in any client, with a *wire.MovedTo.

// These end a call only if Config.AmongCells is set.
var (
	ErrArriving = errors.New("tso: the tenant is on its way from another cell")
	// ErrNoRoute is one server's word, and may be out of date. See Call.SparesStore.
	ErrNoRoute = errors.New("tso: a server knows nothing of the tenant")
)

func (t *tenant) sparesStore() bool {
	for _, call := range t.calls.Waiting(batch.All()) {
		if !call.SparesStore {
			return false
		}
	}
	return true
}
