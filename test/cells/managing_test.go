package cells

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/rig"
)

func TestRepeatedDeleteAndCreateGoByEveryCellThatHasDeletedTheID(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few)
	b := f.cells[1]
	b.Operate("tenant create 6")
	b.Operate("tenant advance 6 --to %d", f.Get(6)+rig.Hour)
	f.Operate("tenant delete 6")
	agent, last := f.runAgent("--manage"), b.Get(6)
	for range 2 {
		var done struct {
			Bound uint64 `json:"bound,string"`
		}
		assert.NoError(json.Unmarshal([]byte(expectManaged(t, agent, "DELETE 6", http.StatusOK)), &done))
		if done.Bound < last {
			t.Errorf("the bound %d is below the tenant's timestamp %d", done.Bound, last)
		}
	}
	expectManaged(t, agent, "PUT 6", http.StatusCreated)
	if got := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(agent.Address, 6)); got.First <= last {
		t.Errorf("after %d, the tenant was created again, and got %+v", last, got)
	}
}

func TestManagedCreationWaitsForALinkedCell(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	ofOne, ofBoth := f.RunAgent("--manage"), f.runAgent("--manage")
	above := f.Get(1)
	for _, member := range f.cells[1].Members() {
		member.Pause()
		time.AfterFunc(2*rig.Stall, member.Resume)
	}
	var calling sync.WaitGroup
	calling.Go(func() { expectManaged(t, ofOne, "PUT 50", http.StatusCreated) })
	calling.Go(func() { expectManaged(t, ofOne, fmt.Sprintf(`PUT 51 {"above": "%d"}`, above), http.StatusCreated) })
	calling.Go(func() { expectManaged(t, ofBoth, "PUT 52", http.StatusCreated) })
	calling.Wait()
}

func TestLibraryIsToldToRetryWhileItsClusterAwaitsARestore(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	library, file := openFrames(f.Rig, f.runAgent(), 0), f.TakeBackup()
	f.CallOnce(0, library.next, 1)
	wipe(f.Rig)
	for range 2 {
		if got := assert.Must(library.ask(frame.Call{Kind: frame.Reserve, Count: 1, Tenant: 1})); got.Status != frame.TimedOut {
			t.Errorf("before the restore, a call got %+v", got)
		}
	}
	f.Operate(rig.RestoreCommand, file, "none")
	f.CallOnce(0, library.next, 1)
}

func TestManagedCreationIsForcedPastACellThatIsDownAndNamesItsAdvance(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	p.b.Operate("tenant create 60 70 --above %d", inAnHour())
	p.b.Operate("tenant transfer 60 --to a") // Cell a has heard of the advance by now.
	agent := p.a.RunAgent("--manage", "--cell", p.b.StoreFlag())
	rig.KillAll(p.b.Processes())
	var done struct {
		AdvancedTo uint64 `json:"advanced_to,string"`
	}
	assert.NoError(json.Unmarshal([]byte(expectManaged(t, agent, `PUT 65 {"force": true}`, http.StatusCreated)), &done))
	if now := p.a.Get(1); done.AdvancedTo < now+rig.Hour/2 {
		t.Errorf("the tenant is said to start above %d, at %d", done.AdvancedTo, now)
	}
}

func TestManagedCallOutlastsARestartOfTheStore(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, cluster.Config{})
	agent := r.RunAgent("--manage")
	expectManaged(t, agent, "PUT 9000", http.StatusCreated)
	rig.KillAll(r.Members())
	var calling sync.WaitGroup
	calling.Go(func() { expectManaged(t, agent, "PUT 9001", http.StatusCreated) })
	calling.Go(func() { expectManaged(t, agent, `PUT 9002 {"must_be_new": true}`, http.StatusCreated) })
	time.Sleep(5 * time.Second) // One attempt gives up after 3 s.
	r.Restart(r.Members()...)
	calling.Wait()
}

func TestManagedCreationIsNotForcedPastTheCellThatHasServedTheTenant(t *testing.T) {
	rig.LongTest(t)
	p := startPair(t, cluster.Config{}, 2).link()
	p.a.Operate("tenant transfer 2 --to b")
	p.b.Operate("tenant create 60")
	agent := p.a.RunAgent("--manage", "--cell", p.b.StoreFlag())
	expectManaged(t, agent, "GET 60", http.StatusOK)
	rig.KillAll(p.b.Processes())
	expectManaged(t, agent, `PUT 60 {"force": true}`, http.StatusServiceUnavailable)
}
