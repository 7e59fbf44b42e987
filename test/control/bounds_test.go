package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

const boundsPause = 50 * time.Millisecond

type boundsCall func(context.Context) (tso.Bounds, error)

func boundsByHTTP(p *cluster.Process) boundsCall {
	return func(ctx context.Context) (bounds tso.Bounds, _ error) {
		response, err := http.DefaultClient.Do(assert.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Address+"/v1/bounds", nil)))
		if err != nil {
			return bounds, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return bounds, fmt.Errorf("status %d", response.StatusCode)
		}
		return bounds, json.NewDecoder(response.Body).Decode(&bounds)
	}
}

func boundsByGRPC(r *rig.Rig, p *cluster.Process) boundsCall {
	oracle := tsov1.NewOracleClient(r.DialGRPC(p))
	return func(ctx context.Context) (tso.Bounds, error) {
		bounds, err := oracle.Bounds(ctx, &tsov1.BoundsRequest{})
		return tso.Bounds{Min: tso.Timestamp(bounds.GetMin()), Max: tso.Timestamp(bounds.GetMax())}, err
	}
}

// inTurn asks each of some processes in turn, since any of them may be down. The result is for one goroutine.
func inTurn(by func(*cluster.Process) boundsCall, processes []*cluster.Process) boundsCall {
	var calls []boundsCall
	for _, p := range processes {
		calls = append(calls, by(p))
	}
	turn := 0
	return func(ctx context.Context) (tso.Bounds, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		turn++
		return calls[turn%len(calls)](ctx)
	}
}

// boundsWatch asks for bounds in several ways, again and again.
type boundsWatch struct {
	r        *rig.Rig
	answered map[string]*atomic.Int64
	stop     func()

	mu  sync.Mutex
	got []history.Bounds
}

func watchBounds(r *rig.Rig, ways map[string]boundsCall) *boundsWatch {
	var asking sync.WaitGroup
	ctx, cancel := context.WithCancel(r.T.Context())
	w := &boundsWatch{r: r, answered: map[string]*atomic.Int64{}, stop: func() {
		cancel()
		asking.Wait()
	}}
	for name, ask := range ways {
		client, answered := uint32(len(w.answered)), new(atomic.Int64)
		w.answered[name] = answered
		asking.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(boundsPause) {
				sent := bench.Now()
				if bounds, err := ask(ctx); err == nil {
					w.mu.Lock()
					w.got = append(w.got, history.Bounds{Min: uint64(bounds.Min), Max: uint64(bounds.Max), Sent: sent, Received: bench.Now(), Client: client})
					w.mu.Unlock()
					answered.Add(1)
				}
			}
		})
	}
	return w
}

func (w *boundsWatch) awaitEach(after string) {
	w.r.ServesAll()
	enough := map[string]int64{}
	for name, answered := range w.answered {
		enough[name] = answered.Load() + 2 // The first may have been asked for already.
	}
	for name, answered := range w.answered {
		rig.Eventually(w.r.T, name+" gives bounds after "+after, func() bool { return answered.Load() >= enough[name] })
	}
	w.r.ServesAll()
}

func TestBoundsHoldByEveryProtocolThroughFaults(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{})
	agent := r.RunAgent()
	byGRPC := func(p *cluster.Process) boundsCall { return boundsByGRPC(r, p) }
	w := watchBounds(r, map[string]boundsCall{
		"the Go client":    r.Dial().Bounds,
		"a stream":         r.Dial(tso.WithStreamsOnly()).Bounds,
		"package admin":    newClient(r).Bounds,
		"a member's HTTP":  inTurn(boundsByHTTP, r.Members()),
		"a server's HTTP":  inTurn(boundsByHTTP, r.Servers()),
		"the agent's HTTP": boundsByHTTP(agent),
		"a member's gRPC":  inTurn(byGRPC, r.Members()),
		"a server's gRPC":  inTurn(byGRPC, r.Servers()),
		"the agent's gRPC": byGRPC(agent),
	})
	defer w.stop()
	w.awaitEach("init")
	r.Must(r.Disturb(rig.Deadline(t, 2*rig.Patience), w.awaitEach))

	stale := r.Leader()
	stale.Pause()
	assert.Must(r.PushAhead(rig.Deadline(t, rig.Patience), 1))
	r.ServesAll()
	stale.Resume()
	w.awaitEach("an advance that the leader slept through")

	r.Outage(func() {
		rig.KillAll(r.Processes())
		r.Restart(r.Processes()...)
	})
	w.awaitEach("a blackout")
	r.Operate("tenant create 500")
	r.Serves(500)
	r.Operate("tenant delete 500")
	w.awaitEach("a creation and a deletion")

	w.stop()
	r.Must(history.CheckBounds(r.Stop(), w.got))
	t.Logf("%d bounds held", len(w.got))
}

func TestBoundsAreNearRealTimeAndTakeACertificateForAllTenants(t *testing.T) {
	const near = 7500 * time.Millisecond
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Secure: true}, Idle: true})
	ctx := rig.Deadline(t, rig.Patience)
	for name, ask := range map[string]boundsCall{
		"the command":   func(context.Context) (tso.Bounds, error) { return rig.Printed[tso.Bounds](r, "bounds"), nil },
		"the Go client": r.Library.Bounds,
		"package admin": newClient(r).Bounds,
	} {
		before, asked := assert.Must(r.Library.Next(ctx, 1)), time.Now()
		bounds, err := ask(ctx)
		r.Must(err)
		after := assert.Must(r.Library.Next(ctx, 2))
		if bounds.Max < before || bounds.Min >= after || asked.Sub(bounds.Min.Time()) > near || time.Until(bounds.Max.Time()) > near {
			t.Errorf("%s gives %+v, between %d and %d", name, bounds, before, after)
		}
	}
	limited := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "one", Tenants: trust.Tenants{{First: 1, Last: 1}}}))
	_, err := r.Dial(tso.WithCertificates(limited)).Bounds(ctx)
	fails(t, err, tso.ErrForbidden, "")
}
