package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// churn has servers at new addresses register and leave, all within one moment.
func (s *fixture) churn(servers int) {
	s.apply = s.Apply
	for i := range servers {
		address := ids.Address(fmt.Sprint("gone", i))
		s.register(address, "")
		s.from(address, Proposal{Leave: true})
	}
}

func TestServersThatHaveBeenDownForOverAnHourKeepNoOtherOut(t *testing.T) {
	s := small(t)
	s.churn(ids.MaxServers - len(s.Servers))
	s.kill("s1", "s2", "s3", "s4")
	s.wait(24 * hour)
	s.register("new", "")
	if s.Servers["new"] == nil {
		t.Errorf("a day after the last server died, the catalog holds %d dead ones, and no new one can register", len(s.Servers))
	}
}

// Promise 4 needs every failover's entry to be applied quickly. The sizes are within the limits of docs/operations.md.
func TestFailoverIsQuickThoughManyServersAreLongGone(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds two catalogs of the largest size")
	}
	for _, size := range []struct{ groups, gone uint64 }{{MaxGroups, 0}, {20_000, 600}, {MaxGroups, 1200}} {
		s := formed(t, make([]string, 60)...)
		s.apply = s.Apply
		s.do(Operation{Kind: Init, Initial: Initial{Groups: size.groups, Tenants: size.groups}})
		s.churn(int(size.gone))
		s.wait(2 * hour)
		began := time.Now()
		s.kill("s1")
		took := time.Since(began)
		t.Logf("%d groups, %d servers long gone: %v", size.groups, size.gone, took)
		if took > 10*time.Second {
			t.Error("that alone is over the 10 s")
		}
	}
}

// A search for records to drop passes over all groups. It must not be repeated for each of many servers that leave together.
func TestServersThatLeaveTogetherCauseOneSearchForOldRecords(t *testing.T) {
	s := small(t)
	s.churn(1)
	s.wait(view.ForgetAfter)
	s.from("s1", Proposal{Leave: true})
	s.wait(stamp.Millisecond) // Only now is the first server long gone.
	s.from("s2", Proposal{Leave: true})
	if s.Servers["gone0"] == nil {
		t.Fatal("two servers left in one second, and each caused a search")
	}
	s.wait(stamp.Second)
	s.from("s3", Proposal{Leave: true})
	if s.Servers["gone0"] != nil {
		t.Error("a second later, the record is still kept")
	}
}

func TestDrainOutlastsADayAwayAndAFullTableOfServers(t *testing.T) {
	s := small(t)
	s.register("drained", "")
	s.do(Operation{Kind: Drain, Server: "drained"})
	s.kill("drained")
	s.wait(24 * hour)
	s.churn(ids.MaxServers)
	s.register("drained", "")
	if server := s.Servers["drained"]; server.State != view.Live || !server.Draining {
		t.Errorf("the server returned as %s", show(server))
	}
}

// A server takes back the groups that it led last, unless others have taken them first.
func TestDrainIsNotDoneWhileTheServersGroupsAreVacant(t *testing.T) {
	s := smallAt(t, version.CarriedCommands-1) // See TestDrainOutlastsARestartOfTheStore.
	s.newEra()
	if request := s.ask(Operation{Kind: Drain, Server: "s1"}); !s.isBusy(request) {
		t.Errorf("the drain ended with %s", show(s.outcomes[request]))
	}
}
