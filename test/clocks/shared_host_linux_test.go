package clocks

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/test/rig"
)

// A hypervisor pauses a host, clocks included, that runs a primary and a database node. The node uses the Go client.
// Its first call after the pause must not get a smaller timestamp than the successor has issued meanwhile.
func TestPausedHostOfAGoClientAndItsPrimarySendsNothingBack(t *testing.T) {
	r, members := rig.StartOneGroup(t, 2, rig.LongLease)
	old, successor := members[0], members[1]
	host := r.Machines[old]
	neighbour := r.WarmUp(map[string]rig.Probe{"the Go client": r.ByLibrary(host)})

	host.SetClockRate(0)
	old.Pause()
	heal := r.CutFromStore(old)
	floor := r.AwaitSuccessor(successor)

	host.SetClockRate(1)
	old.Resume()
	time.AfterFunc(200*time.Millisecond, heal) // TCP's least timeout for what was lost in the pause.
	r.AskAll(neighbour, floor)()
}
