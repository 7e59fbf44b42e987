package project

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The other oracle is an hour ahead of this one when the tenant moves in, and an hour behind the tenant when it moves
// out. So no clock hides a bound that is too low, in either direction.
func TestTheMigrationGuideWorks(t *testing.T) {
	const tenant = 42
	here := rig.Start(t, rig.Shape{Tenants: 6})
	other := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	other.Must(other.InitAhead(rig.Deadline(t, rig.Patience), 1, tenant))
	other.Clients = rig.StartClients(t, other.Cluster, rig.Shape{Idle: true})
	movingIn, movingOut, _ := strings.Cut(rig.ReadFile(t, "../../docs/migration.md"), "\n## Moving out")

	var last tso.Timestamp
	transact := func(oracle *rig.Rig) error {
		first, err := oracle.Library.Reserve(rig.Deadline(t, rig.Promise), tenant, 1000)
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
		here.Must(transact(other))
		followGuide(here, movingIn, "LAST="+strings.TrimSpace(other.Operate("get %d", tenant)))
		here.Must(transact(here))
		here.Operate("tenant advance %d --to %d", tenant, uint64(last)+uint64(3600*stamp.Second))
		here.Must(transact(here))

		// A node that nobody stopped goes on asking until the tenant is gone.
		ended := make(chan error, 1)
		go func() {
			var err error
			for ; err == nil; time.Sleep(time.Millisecond) {
				err = transact(here)
			}
			ended <- err
		}()
		printed := followGuide(here, movingOut)
		if err := <-ended; !errors.Is(err, tso.ErrUnknownTenant) {
			t.Fatalf("the node that was left running ended with %v", err)
		}
		bound := rig.PrintedBound.FindStringSubmatch(printed)
		if bound == nil {
			t.Fatalf("the guide's commands printed no bound: %s", printed)
		}
		var repeated struct {
			Bound uint64 `json:"bound,string"`
		}
		here.Must(json.Unmarshal([]byte(here.Operate("tenant delete %d --json", tenant)), &repeated))
		if first, _ := strconv.ParseUint(bound[1], 10, 64); min(first, repeated.Bound) < uint64(last) {
			t.Fatalf("the bound was %d, and %d when repeated, but the database got %d", first, repeated.Bound, last)
		}
		other.Operate("tenant advance %d --to %s", tenant, bound[1])
	}
	here.Must(transact(other))
}

// followGuide runs the blocks marked "sh" in a part of a document, and returns what they print.
func followGuide(r *rig.Rig, text string, variables ...string) string {
	r.T.Helper()
	var script strings.Builder
	for _, block := range rig.IndentedShellBlock.FindAllStringSubmatch(text, -1) {
		script.WriteString(block[1])
	}
	cmd := exec.CommandContext(rig.Deadline(r.T, rig.Patience), "sh", "-ec", script.String())
	cmd.Dir = r.T.TempDir()
	r.Must(os.Symlink(rig.Binary, filepath.Join(cmd.Dir, "tso")))
	cmd.Env = slices.Concat(os.Environ(), rig.Environment, variables, []string{
		"PATH=" + cmd.Dir + string(os.PathListSeparator) + os.Getenv("PATH"), "TSO_STORE=" + r.StoreFlag(),
	})
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.T.Fatalf("%sfailed with %v:\n%s", &script, err, out)
	}
	return string(out)
}
