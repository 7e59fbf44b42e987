package agents

import (
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/rig"
)

// A program that makes a client for each call, and closes none, must not take the files that the agent needs.
func TestACallerThatLeaksConnectionsLeavesTheAgentSomeFiles(t *testing.T) {
	rig.LongTest(t)
	const files = 256
	r := rig.Start(t, rig.Shape{Idle: true})
	agent := r.RunAgent()
	r.Must(unix.Prlimit(agent.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	neighbour, welcomed := openFrames(r, agent), 1
	for range files {
		conn := assert.Must(cluster.DialAgent(t.Context(), agent.Address))
		defer conn.Close()
		r.Must(conn.SetDeadline(time.Now().Add(rig.Patience)))
		assert.Must(conn.Write(frame.Hello{Version: frame.Version}.Append(nil)))
		if _, err := io.ReadFull(conn, make([]byte, frame.Size)); err == nil {
			welcomed++
		}
	}
	if welcomed != files*3/4 {
		t.Fatalf("with %d files, the agent has welcomed %d connections", files, welcomed)
	}
	rig.AwaitLog(t, agent, "too many connections")
	if a, byHTTP := neighbour.ask(1, 0), r.AskAgent(agent, 1); a.Status != frame.OK || byHTTP.Status != http.StatusOK {
		t.Errorf("other callers got %+v and %+v", a, byHTTP)
	}
}
