package commands

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/test/rig"
)

func TestEventsSayThatOneTenantWasThrottledAndWhen(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Operate("tenant limit 7 --requests 1")
	throttled := func(flags string) []report.Event { return r.Events("--kind throttled " + flags) }
	rig.Eventually(t, "the throttling is recorded", func() bool {
		r.Get(7)
		r.Get(7)
		return len(throttled("--since 10m --tenant 7")) > 0
	})
	if e := throttled("--tenant 7")[0]; !slices.Equal(e.Tenants, []ids.TenantID{7}) || len(e.Servers) == 0 || e.Until.Before(e.Time) {
		t.Errorf("the record is %+v", e)
	}
	if others := append(throttled("--tenant 8"), throttled("--until 1d")...); len(others) > 0 {
		t.Errorf("another tenant, or an earlier day, has %+v", others)
	}
	r.Prints("events --tenant 7 --since 2d", "over the limit that an operator has set (tenant 7;")
}
