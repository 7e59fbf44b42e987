package agents

import (
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/test/rig"
)

func TestAgeOfARecentTimestampCountsSleepAndAPauseThatOnlyTheWallClockShows(t *testing.T) {
	rig.LongTest(t)
	binary := assert.Must(rig.FaultyBinary())
	r := rig.Start(t, rig.Shape{Idle: true})
	machine, agent := rig.NewMachine(t), assert.Must(r.NewAgent())
	agent.Binary, agent.Env = binary, append(agent.Env, machine.Env())
	r.Must(agent.Start())
	rig.Eventually(t, "the agent serves", func() bool { return r.AskAgent(agent, 1).Status == http.StatusOK })
	recent := func(age time.Duration) uint64 {
		s := history.Snapshot{Method: history.Recent, Tenant: 2, MaxAge: age}
		r.Must(byHTTP(agent)(rig.Deadline(t, rig.Patience), &s))
		return s.Got
	}

	first := recent(time.Hour)
	machine.StepWallClock(-2 * time.Hour)
	if got := recent(time.Hour); got != first {
		t.Errorf("after a step back of the wall clock, got %d; want %d again", got, first)
	}

	// A virtual machine's clocks stand still while it is paused, and then its wall clock is set right.
	missed := r.Get(2)
	machine.StepWallClock(2 * time.Hour)
	second := recent(time.Hour)
	if second < missed {
		t.Errorf("after a pause of two hours, got %d, which is below %d", second, missed)
	}
	if got := recent(time.Hour); got != second {
		t.Errorf("one step of the wall clock has cost a second round trip: got %d after %d", got, second)
	}

	const age = time.Second
	agent.Pause()
	wake := machine.Suspend()
	newer := r.Get(2)
	time.Sleep(age)
	wake()
	agent.Resume()
	if got := recent(age); got < newer {
		t.Errorf("after %v of sleep, got %d, which is below %d", age, got, newer)
	}
}
