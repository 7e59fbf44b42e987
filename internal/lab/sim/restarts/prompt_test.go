package restarts

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/store/restart"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// An election's timeout is 200 ms. A restart that every member has entered has no leader whose silence it must wait out.
func TestRestartWithEveryMemberWaitsOnlyForWitnesses(t *testing.T) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(members))
			era := s.Catalog().Era
			scene.Each(s.Members, (*sim.Machine).Kill)
			s.Run(time.Second)
			scene.Each(s.Members, (*sim.Machine).Start)
			began := s.Now()
			s.Until("the store has restarted", func() bool { return s.Catalog().Era != era })
			took := s.Now() - began
			s.Expect(took >= restart.ListenTime && took < restart.ListenTime+200*sim.Milli, "the restart took %v", took)
			s.Served()
		})
	}
}
