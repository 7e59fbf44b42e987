package upgrades

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestStatusPageAndMetricsNameAnUpgradeUntilItIsFinalized(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{Binary: olderBuild(t)})
	r.RestartAllAs(rig.Binary)
	expect := func(unfinalized bool) {
		rig.Eventually(t, "every report agrees on whether the upgrade is finalized", func() bool {
			text := assert.Must(exec.Command(rig.Binary, "status", "--store", r.StoreFlag()).Output())
			for _, said := range []string{string(text), strings.Join(statusOf(r).Problems, " "), rig.Fetch(t, "http://"+r.Leader().Address+"/")} {
				if strings.Contains(said, "An upgrade is not finalized") != unfinalized {
					return false
				}
			}
			value, exported := rig.Scrape(t, r.Members()...)["tso_upgrade_unfinalized"]
			return exported && (value == 1) == unfinalized
		})
	}
	expect(true)
	r.Finalize()
	expect(false)
}
