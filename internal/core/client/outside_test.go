package client

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestCallThatHasTimedOutOutsideTheCoreGoesOnAsAnyOther(t *testing.T) {
	asked := func(s *fixture) (to []ids.Address) {
		for _, send := range s.take() {
			to = append(to, send.To)
		}
		slices.Sort(to)
		return to
	}
	inside := begin(t)
	inside.call(1)
	inside.sentTo("primary")
	inside.pass(inside.core.Timeout("primary"))
	want := asked(inside)

	outside := begin(t)
	sent := outside.at
	outside.pass(outside.core.Timeout("primary"))
	outside.core.BeginTimedOut(outside.at, &Call{Tenant: 1, Count: 1}, "primary", sent)
	outside.flush()
	if got := asked(outside); !slices.Equal(got, want) || len(want) != 2 {
		t.Errorf("asked %v; the core by itself asks %v, which should be the primary and a standby", got, want)
	}
	if got, want := outside.core.budget.tokens, inside.core.budget.tokens; got != want {
		t.Errorf("%d tokens are left; want %d", got, want)
	}
}
