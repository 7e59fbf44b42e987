package agent

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestOnlyAFailureThatAllTenantsShareMakesTheAgentUnready(t *testing.T) {
	timeout := func(why error) error { return errors.Join(context.DeadlineExceeded, why) }
	for _, c := range []struct {
		err                     error
		readyAlone, readyBeside bool // Without, and with, other tenants that are served.
	}{
		{timeout(nil), false, true},
		{timeout(wire.NoStore), false, true},
		{timeout(wire.NoLease), false, true},
		{timeout(wire.Behind), false, true},
		{timeout(wire.NoPrimary), true, true},
		{timeout(wire.Sealed), true, true},
		{timeout(wire.OverLimit), true, true},
		{wire.NoLease, true, true}, // It was refused at once, to make room.
		{timeout(tso.ErrRejected), false, false},
		{timeout(tso.ErrWrongCluster), false, false},
		{tso.ErrClosed, false, false},
	} {
		if alone, beside := isTenantsTrouble(c.err, false), isTenantsTrouble(c.err, true); alone != c.readyAlone || beside != c.readyBeside {
			t.Errorf("after %q the agent is ready: %v, and beside served tenants: %v", c.err, alone, beside)
		}
	}
}
