package cells

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// few has so few tenants that every caller meets every move. They are an hour ahead, so no clock hides a lost floor.
var few = rig.Shape{Groups: 2, Tenants: 6, Ahead: true}

func TestNoCallFailsWhileTenantsMoveToAndFro(t *testing.T) { moveToAndFro(t, few) }

func TestNoCallFailsWhileTenantsMoveBetweenAuthorities(t *testing.T) {
	rig.LongTest(t)
	secure := few
	secure.Secure = true
	moveToAndFro(t, secure)
}

func moveToAndFro(t *testing.T, shape rig.Shape) {
	f := startFleet(t, 2, shape).link()
	callers := everyCaller(f.Rig, f.dialAll(), f.runAgent())
	callEach(f.Rig, callers, f.Tenants...)
	defer f.KeepCalling(callers...)()
	for i := range 6 {
		f.transfer(i%2, 1-i%2, 1, 2, 3, 4)
		f.ServesAll()
	}
}

// Each fault meets a transfer at some step. A call may then fail, as when an agent has kept it for 5 s, but never for good.
func TestCallersFollowTenantsThoughLeadersAndPrimariesDie(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	agent, client := f.runAgent(), f.dialAll()
	defer f.KeepCalling(byGo(client), byGoAsync(client), openFrames(f.Rig, agent, 0).next)()
	for i := range 6 {
		from, to := f.cells[i%2], f.cells[1-i%2]
		victim := []func() *cluster.Process{
			from.Leader, to.Leader, func() *cluster.Process { return from.Primary(1) },
		}[i%3]()
		done := from.Begin("tenant transfer 1 2 3 4 --to %s", nameOf(1-i%2))
		victim.Kill()
		done()
		f.ServesAll()
		f.Must(victim.Start())
		f.Must(errors.Join(from.WaitReady(rig.Deadline(t, rig.Patience)), to.WaitReady(rig.Deadline(t, rig.Patience))))
	}
}

func TestCellThatIsDownStopsOnlyItsOwnTenants(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	agent := f.runAgent()
	callers := everyCaller(f.Rig, f.dialAll(), agent)
	callEach(f.Rig, callers, 1, 2, 3)
	first := f.OwnCluster()
	f.transfer(0, 1, 1, 2)
	rig.KillAll(f.Processes())

	callEach(f.Rig, callers, 1) // They last found it in the dead cell.
	for _, tenant := range []uint64{3, 99} {
		if got, err := f.Library.Next(rig.Deadline(t, rig.Stall), tso.TenantID(tenant)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("tenant %d got %d, %v; want it to wait for the dead cell", tenant, got, err)
		}
	}

	// A library outlives its agent, and names the dead cell to the next.
	agent.Kill()
	f.Must(agent.Start())
	f.Must(agent.WaitReady(rig.Deadline(t, rig.Patience)))
	library, stranger := openFrames(f.Rig, agent, first), openFrames(f.Rig, agent, first+2)
	rig.Eventually(t, "the library is served", func() bool {
		_, err := library.next(t.Context(), 2)
		if err != nil && !errors.Is(err, frame.Unavailable) {
			t.Fatal(err)
		}
		return err == nil
	})
	if got, err := stranger.next(t.Context(), 2); err == nil {
		t.Errorf("a caller of another cluster got %d", got)
	}

	f.Restart(f.Processes()...)
	f.CallOnce(0, library.next, 3)
}

func TestUnknownTenantIsTrueAcrossCells(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	library := openFrames(f.Rig, f.runAgent(), 0)
	f.transfer(0, 1, 6)
	f.CallOnce(0, library.next, 6)
	f.cells[1].Operate("tenant delete 6")
	f.Tenants = rig.UpTo(5)
	for _, tenant := range []uint64{6, 99} {
		_, inGo := f.Library.Next(rig.Deadline(t, rig.Promise), tso.TenantID(tenant))
		if _, byFrames := library.next(t.Context(), tenant); inGo != tso.ErrUnknownTenant || !errors.Is(byFrames, frame.UnknownTenant) {
			t.Errorf("tenant %d got %v, and by frames %v", tenant, inGo, byFrames)
		}
	}
	f.cells[1].Operate("tenant create 6 99")
	f.Serves(6, 99)
}

func TestEveryOtherCallerIsToldWhereItsTenantWent(t *testing.T) {
	rig.LongTest(t)
	older, _ := rig.BuildRelease(t, "../testdata/releases/v0.3.0")
	f := startFleet(t, 2, few).link()
	agent, there := f.RunAgent("--manage"), f.cells[1].OwnCluster()
	clients := []*tso.Client{f.Dial(), f.Dial(tso.WithStreamsOnly())}
	callEach(f.Rig, []rig.PlainCall{byGo(clients[0]), byGo(clients[1]), byHTTP(agent)}, 1)
	f.transfer(0, 1, 1)

	for _, client := range clients {
		_, err := client.Next(rig.Deadline(t, rig.Promise), 1)
		if moved, _ := errors.AsType[*tso.MovedError](err); moved == nil || moved.Cell != "b" {
			t.Errorf("a Go client got %v", err)
		}
	}
	for _, p := range []*cluster.Process{f.Members()[0], f.Servers()[0], agent} {
		if a := rig.Post(rig.Deadline(t, rig.Promise), "1", "", p.Address); a.Status != http.StatusGone || !strings.Contains(a.Error, "cell b") {
			t.Errorf("%v answers HTTP with %+v", p, a)
		}
		var err error
		rig.Eventually(t, "gRPC has a final answer", func() bool {
			_, err = byGRPC(f.Rig, p)(rig.Deadline(t, rig.Promise), 1)
			return status.Code(err) != codes.Unavailable
		})
		if s := status.Convert(err); s.Code() != codes.NotFound || len(s.Details()) != 1 || s.Details()[0].(*tsov1.MovedTo).Founder != uint64(there) {
			t.Errorf("%v answers gRPC with %v, %v", p, err, s.Details())
		}
	}
	if _, err := byPD(f.Rig, agent)(rig.Deadline(t, rig.Promise), 1); !strings.Contains(fmt.Sprint(err), "cell b") {
		t.Errorf("PD answers with %v", err)
	}
	for _, kind := range []frame.Kind{frame.Reserve, frame.NextAbove} {
		if a := assert.Must(openFrames(f.Rig, agent, 0).ask(frame.Call{Kind: kind, Count: 1, Tenant: 1})); a.Status != frame.Moved || uint64(a.First) != uint64(there) {
			t.Errorf("a frame got %+v", a)
		}
	}
	for _, call := range []string{"GET 1", "PUT 1", "DELETE 1"} {
		if body := expectManaged(t, agent, call, http.StatusGone); !strings.Contains(body, there.Hex()) {
			t.Errorf("%s got %s", call, body)
		}
	}
	rig.Rejects(t, f.Cluster, "get 1", "cell b")

	old := assert.Must(f.NewAgent())
	old.Binary = older
	f.Must(old.Start())
	f.Must(old.WaitReady(rig.Deadline(t, rig.Patience)))
	f.CallOnce(0, byHTTP(old), 2)
	if a := rig.Post(rig.Deadline(t, rig.Promise), "1", "", old.Address); a.Status != http.StatusNotFound {
		t.Errorf("an agent of 0.3.0 answers with %+v", a)
	}
}

func TestAgentManagesEachTenantInItsOwnCell(t *testing.T) {
	rig.LongTest(t)
	secure := few
	secure.Secure = true
	f := startFleet(t, 2, secure).link()
	agent, b := f.runAgent("--manage"), f.cells[1]
	expectManaged(t, agent, "GET 1", http.StatusOK)
	f.transfer(0, 1, 1)

	expectManaged(t, agent, "PUT 1", http.StatusOK)
	expectManaged(t, agent, `PUT 1/limit {"requests": 4321}`, http.StatusOK)
	b.Prints("tenant show 1", "4321")
	expectManaged(t, agent, fmt.Sprintf(`POST 1/advance {"to": "%d"}`, b.Get(1)+rig.Hour), http.StatusOK)
	f.Serves(1)
	for range 2 {
		expectManaged(t, agent, "DELETE 1", http.StatusOK)
	}
	expectManaged(t, agent, "GET 1", http.StatusNotFound)
	expectManaged(t, agent, "PUT 1", http.StatusCreated)
	f.Serves(1) // Above its advance, which only that cell knew of.

	expectManaged(t, agent, "DELETE 99", http.StatusNotFound)
	expectManaged(t, agent, "PUT 99", http.StatusCreated)
	f.Get(99)
}

func TestCallersMoveToAStandbyCellOnceItIsRestored(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	standby := rig.StartCluster(t, cluster.Config{Servers: 2})
	f.cells = append(f.cells, &rig.Rig{Cluster: standby, T: t})
	f.Library = f.dialAll()
	callers := everyCaller(f.Rig, f.Library, f.runAgent())
	callEach(f.Rig, callers, 1)
	f.ReplaceBy(standby)
	callEach(f.Rig, callers, 1, 2)
	if _, err := f.Library.Next(rig.Deadline(t, rig.Promise), 99); err != tso.ErrUnknownTenant {
		t.Errorf("with the lost cell replaced, an unknown tenant got %v", err)
	}
	f.ServesAll()
	f.Tenants = nil
}
