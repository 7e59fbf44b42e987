package agents

import (
	"bufio"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// steady is a load of frames. Each call begins when it is due, whatever has become of earlier ones.
type steady struct {
	rate   int // Calls a second.
	tenant func(call int) ids.TenantID
	began  time.Time

	prompt atomic.Int64 // How many calls have been served within a second of when they were due.
}

func (s *steady) due(call int) time.Time {
	return s.began.Add(time.Duration(call) * time.Second / time.Duration(s.rate))
}

// start spreads the calls over some new connections, until the test ends.
func (s *steady) start(r *rig.Rig, agent *cluster.Process, connections int) {
	s.began = time.Now()
	for first := range connections {
		conn := openFrames(r, agent)
		r.Must(conn.SetReadDeadline(time.Time{}))
		go s.write(conn, first, connections)
		go s.read(bufio.NewReader(conn))
	}
}

func (s *steady) write(conn io.Writer, call, step int) {
	var err error
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		var calls []byte
		for now := time.Now(); s.due(call).Before(now); call += step {
			calls = frame.Call{Kind: frame.Reserve, Count: 1, ID: uint64(call), Tenant: s.tenant(call)}.Append(calls)
		}
		_, err = conn.Write(calls)
	}
}

func (s *steady) read(conn io.Reader) {
	for f := new(frame.Frame); ; {
		_, err := io.ReadFull(conn, f[:])
		if err != nil {
			return
		}
		if a := frame.ParseAnswer(f); a.Status == frame.OK && time.Since(s.due(int(a.ID))) < time.Second {
			s.prompt.Add(1)
		}
	}
}

// expectPrompt fails the test unless so many calls are served promptly in some second of the promised ten.
func (s *steady) expectPrompt(t *testing.T, calls int) {
	t.Helper()
	for range rig.Promise / time.Second {
		s.prompt.Store(0)
		time.Sleep(time.Second)
		if int(s.prompt.Load()) >= calls {
			return
		}
	}
	t.Fatalf("after %v, %d calls a second are served promptly; want %d", time.Since(s.began), s.prompt.Load(), calls)
}

func TestBusyAgentWorksOffTheBacklogOfAnOutage(t *testing.T) {
	rig.LongTest(t)
	const tenants = 40_000
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: rig.WithoutRaceDetector(t)}), T: t}
	r.Operate("init --groups 60 --tenants %d", tenants)
	load := &steady{rate: 10_000, tenant: func(call int) ids.TenantID { return ids.TenantID(1 + call*7919%tenants) }}
	load.start(r, r.RunAgent(), 32)
	time.Sleep(time.Until(load.due(tenants)))
	load.expectPrompt(t, load.rate/2)
	for _, p := range r.Members() {
		p.Pause()
	}
	time.Sleep(8 * time.Second)
	for _, p := range r.Members() {
		p.Resume()
	}
	load.expectPrompt(t, load.rate/2)
}

// The noisy tenant has so many calls refused that the connection would fall behind, if they made the agent read it slowly.
func TestTenantThatIsLimitedOrDeletedDelaysNoOtherOnItsConnection(t *testing.T) {
	rig.LongTest(t)
	const noisy, quiet, quietEvery = 900_000, 2, 1000
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: rig.WithoutRaceDetector(t)}, Idle: true, Alone: true})
	r.Operate("tenant create %d", noisy)
	load := &steady{rate: 40_000, tenant: func(call int) ids.TenantID {
		if call%quietEvery == 0 {
			return quiet
		}
		return noisy
	}}
	load.start(r, r.RunAgent(), 1)
	for _, command := range []string{"tenant limit %d --values 1000", "tenant delete %d"} {
		r.Operate(command, noisy)
		time.Sleep(4 * time.Second)
		load.expectPrompt(t, load.rate/quietEvery/2)
	}
}

func TestOneTenantsWaitsShutNoOtherOutOfNextAbove(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	agent := r.RunAgent()
	snapshots := tsov1.NewSnapshotsClient(r.DialGRPC(agent))
	above := func(ctx context.Context, tenant uint64, by time.Duration) error {
		_, err := snapshots.NextAbove(ctx, &tsov1.NextAboveRequest{Tenant: tenant, Value: uint64(stamp.At(time.Now().Add(by)))})
		return err
	}
	var crowd sync.WaitGroup
	defer crowd.Wait()
	waiting, leave := context.WithTimeout(t.Context(), time.Minute)
	defer leave()
	for full := new(atomic.Bool); !full.Load(); time.Sleep(time.Millisecond) {
		crowd.Go(func() {
			above(waiting, 1, 50*time.Second)
			full.Store(true)
		})
	}
	if err := above(rig.Deadline(t, rig.Patience), 2, 8*time.Second); err != nil { // A new group is up to 7.5 s ahead.
		t.Errorf("another tenant got %v", err)
	}
}
