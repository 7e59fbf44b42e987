package client_test

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

var crowdCalls = flag.Int("crowd-calls", 20_000, "calls that wait together in TestCrowdOfWaitingCallsLosesNoReply; a million need 5 GB")

// When an outage ends, every waiting call can be answered at once. The client must not ask for more replies than its socket holds.
func TestCrowdOfWaitingCallsLosesNoReply(t *testing.T) {
	const tenants = 10_000
	c := assert.Must(cluster.Start(t.Context(), cluster.Config{Binary: binary, Servers: 6}))
	defer c.Close()
	assert.NoError(c.Init(t.Context(), 60, tenants))
	client := dial(t, c.Store())

	for _, routes := range []string{"unknown", "known"} {
		for _, p := range c.Processes() {
			p.Pause()
		}
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		before := client.Stats()
		for i := range *crowdCalls {
			calls.Go(func() {
				if _, err := client.Next(ctx, tso.TenantID(i%tenants+1)); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			})
		}
		for client.Stats().Calls < before.Calls+uint64(*crowdCalls) {
			time.Sleep(time.Millisecond)
		}
		for _, p := range c.Processes() {
			p.Resume()
		}
		resumed, limit := time.Now(), time.AfterFunc(10*time.Second, cancel)
		calls.Wait()
		limit.Stop()
		if ctx.Err() != nil {
			t.Fatalf("with routes %s, calls still waited 10 s after the cluster resumed", routes)
		}
		cancel()
		t.Logf("routes %s: answered in %v, with %d datagrams", routes, time.Since(resumed), client.Stats().Messages-before.Messages)
	}
	for _, drops := range dropsAtOwnSockets(t) {
		if drops != "0" {
			t.Errorf("the client's socket dropped %s replies", drops)
		}
	}
}

// dropsAtOwnSockets returns the kernel's count of dropped datagrams for each of this process's UDP sockets.
func dropsAtOwnSockets(t *testing.T) (drops []string) {
	const inodeColumn, dropsColumn = 9, 12
	own := map[string]bool{}
	for _, fd := range assert.Must(filepath.Glob("/proc/self/fd/*")) {
		target, _ := os.Readlink(fd)
		own[target] = true
	}
	for _, table := range assert.Must(filepath.Glob("/proc/net/udp*")) {
		for line := range strings.Lines(string(assert.Must(os.ReadFile(table)))) {
			columns := strings.Fields(line)
			if len(columns) > dropsColumn && own["socket:["+columns[inodeColumn]+"]"] {
				drops = append(drops, columns[dropsColumn])
			}
		}
	}
	if len(drops) == 0 {
		t.Fatal("the client's socket is not in /proc/net")
	}
	return drops
}
