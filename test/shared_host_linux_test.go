package test

import (
	"testing"
	"time"
)

// A hypervisor pauses a host, clocks included, that runs a primary and a database node. The node uses the Go client.
// Its first call after the pause must not get a smaller timestamp than the successor has issued meanwhile.
func TestPausedHostOfAGoClientAndItsPrimarySendsNothingBack(t *testing.T) {
	r, members := startOneGroup(t, 2, longLease)
	old, successor := members[0], members[1]
	host := r.machines[old]
	neighbour := r.warmUp(map[string]probe{"the Go client": r.byLibrary(host)})

	host.SetClockRate(0)
	old.Pause()
	heal := r.cutFromStore(old)
	floor := r.awaitSuccessor(successor)

	host.SetClockRate(1)
	old.Resume()
	time.AfterFunc(200*time.Millisecond, heal) // TCP's least timeout for what was lost in the pause.
	r.askAll(neighbour, floor)()
}
