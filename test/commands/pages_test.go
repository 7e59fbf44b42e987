package commands

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

var (
	counter    = regexp.MustCompile(`_(total|count|sum|bucket)$`)
	firedAlert = regexp.MustCompile(`alertname="(\w+)"`)
)

// pagesIfItLasts returns the shipped alerts that would page, if for ten minutes some processes' counters grew as they do in a step.
func pagesIfItLasts(t *testing.T, step func(), processes ...*cluster.Process) (pages []string) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		lacking.Skip(t, "promtool is not installed")
	}
	var before []map[string]float64
	for _, p := range processes {
		before = append(before, rig.Scrape(t, p))
	}
	step()
	var test strings.Builder
	fmt.Fprintf(&test, "rule_files: [%s]\ntests:\n- interval: 5s\n  input_series:\n", assert.Must(filepath.Abs(alerts)))
	for i, p := range processes {
		for series, value := range rig.Scrape(t, p) {
			name, labels, _ := strings.Cut(strings.TrimSuffix(series, "}"), "{")
			growth := 0.0
			if counter.MatchString(name) {
				growth = value - before[i][series]
			}
			fmt.Fprintf(&test, "  - {series: '%s{job=\"tso\",instance=%q,%s}', values: %f+%fx120}\n", name, p.Name, labels, value, growth)
		}
	}
	test.WriteString("  promql_expr_test:\n  - {expr: 'ALERTS{alertstate=\"firing\",severity=\"page\"}', eval_time: 10m}\n")
	file := filepath.Join(t.TempDir(), "test.yml")
	assert.NoError(os.WriteFile(file, []byte(test.String()), 0o600))
	out, err := exec.Command(promtool, "test", "rules", file).CombinedOutput() // It prints the alerts, since it expects none.
	for _, match := range firedAlert.FindAllSubmatch(out, -1) {
		pages = append(pages, string(match[1]))
	}
	if err != nil && pages == nil {
		t.Fatalf("promtool: %v\n%s", err, out)
	}
	return pages
}

func TestAgentThatFailsEveryCallPages(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	agent := r.RunAgent()
	fails := func() bool { return r.AskAgent(agent, 1).Status != http.StatusOK }
	r.Insist("cert revoke %s", filepath.Join(rig.CertificatesOf(agent), trust.CertificateFile))
	rig.Eventually(t, "the agent fails a call at once", func() bool {
		return fails() && rig.Scrape(t, agent)[`tso_agent_wait_seconds_count{outcome="failed"}`] > 0
	})
	pages := pagesIfItLasts(t, func() {
		for range 20 {
			if !fails() {
				t.Fatal("a revoked agent was served")
			}
		}
	}, agent)
	if pages == nil {
		t.Error("every call fails, and no alert pages")
	}
}

// docs/cells.md advises such a cluster for the loss of a region.
func TestSpareClusterThatAnAgentKnowsPagesNobody(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	spare := rig.StartCluster(t, cluster.Config{Servers: 1})
	r.RunAgent("--cell", spare.StoreFlag())
	if pages := pagesIfItLasts(t, func() { time.Sleep(5 * time.Second) }, spare.Processes()...); pages != nil {
		t.Errorf("nothing is wrong, and these page: %v", pages)
	}
}
