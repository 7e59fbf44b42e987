package commands

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

const (
	alerts    = "../../deploy/monitoring/alerts.yml"
	dashboard = "../../deploy/monitoring/dashboard.json"
	manual    = "../../docs/operations.md"
	runbook   = "../../docs/runbook.md"
)

var (
	selector = regexp.MustCompile(`\b((?:tso|process|go)_[a-z_]+)(?:\{(.*?)\})?`)
	matcher  = regexp.MustCompile(`(\w+)=~?"(.*?)"`)
)

func TestEveryMetricThatIsNamedIsExported(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	victim := r.Primary(1)
	victim.Kill() // Some metrics wait for a first failover.
	rig.Eventually(t, "the failover is counted", func() bool { return rig.Scrape(t, r.Leader())["tso_failovers_total"] > 0 })
	r.Restart(victim)
	other := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 1}), T: t} // Others wait for a linked cell.
	other.Operate("init --groups 1 --tenants 0")
	r.Operate("cell add other %s", other.StoreFlag())

	exported := rig.Scrape(t, append(r.Processes(), r.RunAgent())...)
	for _, path := range []string{alerts, dashboard, manual, runbook} {
		for _, named := range selector.FindAllStringSubmatch(strings.ReplaceAll(rig.ReadFile(t, path), `\"`, `"`), -1) {
			wanted := []string{""}
			for _, m := range matcher.FindAllStringSubmatch(named[2], -1) {
				for value := range strings.SplitSeq(m[2], "|") {
					if m[1] != "job" { // Prometheus adds that.
						wanted = append(wanted, m[1]+`="`+value+`"`)
					}
				}
			}
			for _, label := range wanted {
				if !hasSeries(exported, named[1], label) {
					t.Errorf("%s names %s{%s}, which no process exports", path, named[1], label)
				}
			}
		}
	}
}

func hasSeries(all map[string]float64, name, label string) bool {
	for series := range all {
		if its, labels, _ := strings.Cut(series, "{"); its == name && strings.Contains(labels, label) {
			return true
		}
	}
	return false
}

func TestMetricsDoNotGrowWithTenantsGroupsOrServers(t *testing.T) {
	t.Parallel()
	series := func(servers, groups, tenants int) int {
		c := rig.StartCluster(t, cluster.Config{Servers: servers})
		defer c.Close()
		if err := c.Init(rig.Deadline(t, rig.Patience), groups, tenants); err != nil {
			t.Fatal(err)
		}
		var ours map[string]float64
		rig.Eventually(t, "the tenants are counted", func() bool {
			ours = rig.Scrape(t, c.Processes()...)
			return ours["tso_tenants"] == float64(tenants)
		})
		delete(ours, "tso_last_failover_seconds") // A busy machine can cause one.
		n := 0
		for name := range ours {
			if strings.HasPrefix(name, "tso_") {
				n++
			}
		}
		return n
	}
	if small, large := series(1, 1, 1), series(4, 200, 4000); small != large {
		t.Errorf("the smallest cluster has %d distinct series, and a larger one %d", small, large)
	}
}

func TestEveryAlertHasATestAndARunbookEntry(t *testing.T) {
	tests, entries := rig.ReadFile(t, "../../deploy/monitoring/alerts_test.yml"), rig.ReadFile(t, runbook)
	for _, alert := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(rig.ReadFile(t, alerts), -1) {
		if !strings.Contains(tests, "alertname: "+alert[1]+"\n") {
			t.Errorf("alerts_test.yml never makes %s fire", alert[1])
		}
		if !strings.Contains(entries, "\n## "+alert[1]+"\n") {
			t.Errorf("%s has no entry for %s", runbook, alert[1])
		}
	}
}
