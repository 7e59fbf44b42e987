package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

var (
	indentedShellBlock = regexp.MustCompile("(?ms)^ *```sh\n(.*?)^ *```")
	printedBound       = regexp.MustCompile(`no timestamp exceeded (\d+)`)
)

// The other oracle is an hour ahead of this one when the tenant moves in, and an hour behind the tenant when it moves
// out. So no clock hides a bound that is too low, in either direction.
func TestTheMigrationGuideWorks(t *testing.T) {
	const tenant = 42
	here := start(t, shape{tenants: 6})
	other := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	other.must(other.InitAhead(deadline(t, patience), 1, tenant))
	other.clients = startClients(t, other.Cluster, shape{idle: true})
	movingIn, movingOut, _ := strings.Cut(readFile(t, "../docs/migration.md"), "\n## Moving out")

	var last tso.Timestamp
	transact := func(oracle *rig) error {
		first, err := oracle.library.Reserve(deadline(t, promise), tenant, 1000)
		if err != nil {
			return err
		}
		if first <= last {
			return fmt.Errorf("the database got %d after %d", first, last)
		}
		last = first + 999
		return nil
	}

	for range 2 { // The second time, the tenant returns to a cluster that has deleted it.
		here.must(transact(other))
		here.followGuide(movingIn, "LAST="+strings.TrimSpace(other.run("get %d", tenant)))
		here.must(transact(here))
		here.run("tenant advance %d --to %d", tenant, uint64(last)+uint64(3600*stamp.Second))
		here.must(transact(here))

		// A node that nobody stopped goes on asking until the tenant is gone.
		ended := make(chan error, 1)
		go func() {
			var err error
			for ; err == nil; time.Sleep(time.Millisecond) {
				err = transact(here)
			}
			ended <- err
		}()
		printed := here.followGuide(movingOut)
		if err := <-ended; !errors.Is(err, tso.ErrUnknownTenant) {
			t.Fatalf("the node that was left running ended with %v", err)
		}
		bound := printedBound.FindStringSubmatch(printed)
		if bound == nil {
			t.Fatalf("the guide's commands printed no bound: %s", printed)
		}
		var repeated struct {
			Bound uint64 `json:"bound,string"`
		}
		here.must(json.Unmarshal([]byte(here.run("tenant delete %d --json", tenant)), &repeated))
		if first, _ := strconv.ParseUint(bound[1], 10, 64); min(first, repeated.Bound) < uint64(last) {
			t.Fatalf("the bound was %d, and %d when repeated, but the database got %d", first, repeated.Bound, last)
		}
		other.run("tenant advance %d --to %s", tenant, bound[1])
	}
	here.must(transact(other))
}

// followGuide runs the blocks marked "sh" in a part of a document, and returns what they print.
func (r *rig) followGuide(text string, variables ...string) string {
	r.t.Helper()
	var script strings.Builder
	for _, block := range indentedShellBlock.FindAllStringSubmatch(text, -1) {
		script.WriteString(block[1])
	}
	cmd := exec.CommandContext(deadline(r.t, patience), "sh", "-ec", script.String())
	cmd.Dir = r.t.TempDir()
	r.must(os.Symlink(binary, filepath.Join(cmd.Dir, "tso")))
	cmd.Env = slices.Concat(os.Environ(), environment, variables, []string{
		"PATH=" + cmd.Dir + string(os.PathListSeparator) + os.Getenv("PATH"), "TSO_STORE=" + r.StoreFlag(),
	})
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%sfailed with %v:\n%s", &script, err, out)
	}
	return string(out)
}
