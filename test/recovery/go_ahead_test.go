package recovery

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// loseCluster returns the backup of a cluster that has stopped, and an empty cluster.
func loseCluster(t *testing.T) (file string, old, next *rig.Rig) {
	old, next = rig.StartBare(t, cluster.Config{}), &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	file = old.TakeBackup()
	rig.KillAll(old.Processes())
	return file, old, next
}

func isEmpty(r *rig.Rig) {
	r.T.Helper()
	if groups := r.StatusNow().Groups; len(groups) > 0 {
		r.T.Errorf("the new cluster has %d groups", len(groups))
	}
}

// The command has the store's word that all is ready. Then it stalls, or its go-ahead does, and no call is ever cancelled.
func TestStoreRestoresNothingWithoutAFreshGoAhead(t *testing.T) {
	file, _, next := loseCluster(t)
	b := assert.Must(backup.Decode([]byte(rig.ReadFile(t, file))))
	b.Detach(1) // A drill has no wait.
	ctx, stop := context.WithCancel(rig.Deadline(t, rig.Patience))
	defer stop()
	asked := 0
	err := admin.Client{Members: next.Store()}.RestoreIf(ctx, backup.Encode(b), 0, false, func(_ context.Context, lastly func() error) error {
		if asked++; asked > 1 {
			stop()
			return ctx.Err()
		}
		err := lastly()
		time.Sleep(3 * time.Second)
		isEmpty(next)
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("a go-ahead that came 3 s late gave %v", err)
	}
	isEmpty(next)
}

// A process starts at an old address late in the wait, and never answers.
func TestRestoreIsHeldByALookThatOutlastsItsWait(t *testing.T) {
	rig.LongTest(t)
	file, old, next := loseCluster(t)
	late := time.AfterFunc(12*time.Second, func() {
		listener := assert.Must(net.Listen("tcp", old.Store()[0]))
		context.AfterFunc(t.Context(), func() { listener.Close() })
	})
	defer late.Stop()
	rig.Rejects(t, next.Cluster, fmt.Sprintf(rig.RestoreCommand, file, "none"), "--gone "+old.Store()[0])
	isEmpty(next)
	if left := assert.Must(os.ReadDir(filepath.Dir(file))); len(left) != 1 {
		t.Errorf("the refused restore has left a receipt: %v", left)
	}
}

func TestEmptyClusterTellsNoCallerTheIDThatADrillWouldHave(t *testing.T) {
	empty := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	id, library := empty.OwnCluster().Hex(), empty.Dial()
	if _, err := library.Next(rig.Deadline(t, 3*time.Second), 1); err == nil || library.Cluster() != 0 {
		t.Errorf("a client has learned the ID %016x, and its call gave %v", library.Cluster(), err)
	}
	for _, p := range empty.Processes() {
		for _, call := range []string{"GET /v1/cluster?address=" + p.Address, "GET /v1/bounds", "POST /v1/tenants/1/timestamps"} {
			method, path, _ := strings.Cut(call, " ")
			response := assert.Must(http.DefaultClient.Do(assert.Must(http.NewRequest(method, "http://"+p.Address+path, nil))))
			if said := assert.Must(httputil.DumpResponse(response, true)); strings.Contains(string(said), id) {
				t.Errorf("to %s, %s says %s", call, p.Name, said)
			}
			response.Body.Close()
		}
	}
}
