package commands

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestEventsSayWhoDidWhatAfterTheLeaderIsLost(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Groups: 6, Idle: true})
	alice := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Operator, Name: "alice"})).Dir()
	r.Operate("tenant move 1 7 --to 2 --tls %s", alice)
	rig.Rejects(t, r.Cluster, "group merge 3 --into 99 --tls "+alice, "no group 99")
	r.Operate("tenant delete 9 --dry-run")
	crowded := r.Servers()[0]
	r.Operate("group handover 1 2 3 4 5 6 --to %s", crowded.Address)
	r.Operate("group unpin 1 2 3 4 5 6")
	rig.Eventually(t, "a rebalance is recorded", func() bool { // Its event is a later entry, which an election may lose.
		r.Operate("rebalance")
		return strings.Contains(r.Operate("events --kind command"), "rebalance")
	})
	crowded.Kill()
	rig.Eventually(t, "the failover is recorded", func() bool { return len(r.Events("--kind failover --server "+crowded.Address)) > 0 })
	r.Leader().Kill()

	history := r.Operate("events --all")
	for _, want := range []string{
		"operator alice   move tenants 1,7 --to 2: done",
		"operator alice   move 2 tenants from group 1 to group 2",
		"operator alice   merge groups 3 --into 99: refused (there is no group 99)",
		"operator local   rebalance: done",
		"balancer         hand group", "(the old primary ",
		crowded.Address + " failed, as primary of", "; dismissed after",
	} {
		if !strings.Contains(history, want) {
			t.Errorf("the events lack %q:\n%s", want, history)
		}
	}
	if strings.Contains(history, "delete") {
		t.Errorf("a dry run is among the events:\n%s", history)
	}
	if own := r.Events("--tenant 7 --kind command"); !slices.ContainsFunc(own, func(e report.Event) bool { return e.By == "operator alice" }) ||
		slices.ContainsFunc(own, func(e report.Event) bool { return e.Result == "refused" }) {
		t.Errorf("tenant 7's commands are %+v; want its move, and not another group's merge", own)
	}
}

func TestNobodyButAnOperatorCanFillTheEventsOrTheLog(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	mallory := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "mallory"}))
	leader, commands, began := r.Leader(), len(r.Events("--kind command")), time.Now()
	rig.Eventually(t, "an attempt is recorded", func() bool { // The record is lost if the store has no leader just then.
		rig.TryGRPC(t, mallory, leader.Address, "/ledgerline.tso.v1.Admin/Change")
		return len(r.Events("--kind denied")) > 0
	})
	for range 20 {
		for _, as := range []*trust.Credentials{mallory, nil} {
			for _, method := range []string{"Change", "Activity"} {
				if code := rig.TryGRPC(t, as, leader.Address, "/ledgerline.tso.v1.Admin/"+method); code != codes.PermissionDenied {
					t.Fatalf("%s ended with %v", method, code)
				}
			}
		}
	}
	allowed := 1 + int(time.Since(began)/(10*time.Second))
	denied, lines := r.Events("--kind denied"), strings.Count(leader.Log(), "denied an operator's call")
	if !strings.HasPrefix(denied[0].By, "client mallory") || len(denied) > allowed || lines > allowed || len(r.Events("--kind command")) != commands {
		t.Errorf("80 denied calls left %d lines in the log, and the events %+v; want %d at most, the first by mallory", lines, denied, allowed)
	}
}

func TestTopFindsTheBusiestTenantAndMeasuresAQuietOne(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	client := r.Dial()
	go func() {
		for t.Context().Err() == nil {
			client.Reserve(t.Context(), 8, 5)
			time.Sleep(2 * time.Millisecond)
		}
	}()
	primary := r.Primary(2).Address
	rig.Eventually(t, "tenant 8, its group and its primary are the busiest", func() bool {
		top := rig.Printed[report.Top](r, "top --rows 1") // A primary's first report may list its tenants and not yet its groups.
		return len(top.Tenants) == 1 && top.Tenants[0].Tenant == 8 && top.Tenants[0].Values > 4*top.Tenants[0].Rate &&
			len(top.Groups) == 1 && top.Groups[0].Group == 2 && string(top.Servers[0].Server) == primary
	})
	rig.Eventually(t, "tenant 59 is seen to be idle", func() bool {
		usage := rig.Printed[report.Detail](r, "tenant show 59").Usage
		return usage != nil && usage.Tenant == 59 && usage.Rate == 0
	})
	rig.Rejects(t, r.Cluster, "top --tenant 61", "there is no tenant 61")

	tenants := rig.Printed[struct{ Tenants []report.Tenant }](r, "tenant list --group 2").Tenants
	if len(tenants) != rig.TenantsPerGroup || tenants[2] != (report.Tenant{ID: 8, Group: 2, Primary: ids.Address(primary)}) {
		t.Errorf("group 2's tenants are %+v", tenants)
	}
	if groups := rig.Printed[struct{ Groups []report.Group }](r, "group list --server %s", primary).Groups; len(groups) != 1 || groups[0].ID != 2 {
		t.Errorf("the groups of %s are %+v; want group 2", primary, groups)
	}
	if lines := strings.Count(strings.TrimSpace(r.Operate("tenant list")), "\n"); lines != 3*rig.TenantsPerGroup {
		t.Errorf("tso tenant list printed %d rows", lines)
	}
	if flag, command := r.Operate("--version"), r.Operate("version"); flag != command {
		t.Errorf("tso --version printed %q, and tso version %q", flag, command)
	}
}
