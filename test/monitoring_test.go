package test

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	alerts    = "../deploy/monitoring/alerts.yml"
	dashboard = "../deploy/monitoring/dashboard.json"
	manual    = "../docs/operations.md"
	runbook   = "../docs/runbook.md"
)

var (
	selector = regexp.MustCompile(`\b((?:tso|process|go)_[a-z_]+)(?:\{(.*?)\})?`)
	matcher  = regexp.MustCompile(`(\w+)=~?"(.*?)"`)
)

func TestEveryMetricThatIsNamedIsExported(t *testing.T) {
	r := start(t, shape{idle: true})
	victim := r.primary(1)
	victim.Kill() // Some metrics wait for a first failover.
	eventually(t, "the failover is counted", func() bool { return scrape(t, r.leader())["tso_failovers_total"] > 0 })
	r.restart(victim)

	exported := scrape(t, r.Processes()...)
	for _, path := range []string{alerts, dashboard, manual, runbook} {
		for _, named := range selector.FindAllStringSubmatch(strings.ReplaceAll(readFile(t, path), `\"`, `"`), -1) {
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
		c := startCluster(t, cluster.Config{Servers: servers})
		defer c.Close()
		if err := c.Init(deadline(t, patience), groups, tenants); err != nil {
			t.Fatal(err)
		}
		var ours map[string]float64
		eventually(t, "the tenants are counted", func() bool {
			ours = scrape(t, c.Processes()...)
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
	tests, entries := readFile(t, "../deploy/monitoring/alerts_test.yml"), readFile(t, runbook)
	for _, alert := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(readFile(t, alerts), -1) {
		if !strings.Contains(tests, "alertname: "+alert[1]+"\n") {
			t.Errorf("alerts_test.yml never makes %s fire", alert[1])
		}
		if !strings.Contains(entries, "\n## "+alert[1]+"\n") {
			t.Errorf("%s has no entry for %s", runbook, alert[1])
		}
	}
}

// scrape returns the sum over some processes of each series, by its name and labels.
func scrape(t *testing.T, processes ...*cluster.Process) map[string]float64 {
	t.Helper()
	sums := map[string]float64{}
	for _, p := range processes {
		for line := range strings.Lines(fetch(t, "http://"+p.Address+"/metrics")) {
			if at := strings.LastIndex(line, " "); !strings.HasPrefix(line, "#") {
				value, _ := strconv.ParseFloat(strings.TrimSpace(line[at:]), 64)
				sums[line[:at]] += value
			}
		}
	}
	return sums
}

func fetch(t *testing.T, url string) string {
	t.Helper()
	response, err := (&http.Client{Timeout: patience}).Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: %s, %v", url, response.Status, err)
	}
	return string(body)
}
