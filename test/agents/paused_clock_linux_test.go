package agents

import (
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

func TestAgeOfARecentTimestampCountsAPauseThatNoClockShows(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `which is below`) {
		return
	}
	binary := assert.Must(rig.FaultyBinary())
	r := rig.Start(t, rig.Shape{Idle: true})
	machine, agent := rig.NewMachine(t), assert.Must(r.NewAgent())
	agent.Binary, agent.Env = binary, append(agent.Env, machine.Env())
	r.Must(agent.Start())
	rig.Eventually(t, "the agent serves", func() bool { return r.AskAgent(agent, 2).Status == http.StatusOK })

	const age = rig.Promise
	agent.Pause()
	machine.SetClockRate(0)
	newer := r.Get(2)
	time.Sleep(age)
	machine.SetClockRate(1)
	agent.Resume()
	s := history.Snapshot{Method: history.Recent, Tenant: 2, MaxAge: age}
	r.Must(byHTTP(agent)(rig.Deadline(t, rig.Patience), &s))
	if s.Got < newer {
		t.Errorf("after a pause of %v, got %d, which is below %d", age, s.Got, newer)
	}
}
