package clocks

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// expectNoOverlap demands that the old primary's lease is over by the moment that its successor first answers.
func expectNoOverlap(r *rig.FaultyRig, old, standby *cluster.Process) {
	r.T.Helper()
	r.AwaitSuccessor(standby)
	if believesInLease(r, old) {
		r.T.Error("the successor has answered, and the old primary still holds its lease")
	}
}

// askOnceReplaced demands that no probe of the old primary gets a value once its successor has answered. Order alone would
// not show such a value, since both follow the clock.
func askOnceReplaced(r *rig.FaultyRig, probes map[string]rig.Probe, standby *cluster.Process) (wait func()) {
	r.T.Helper()
	r.AwaitSuccessor(standby)
	return r.AskAll(probes, math.MaxUint64)
}

func believesInLease(r *rig.FaultyRig, server *cluster.Process) bool {
	r.T.Helper()
	status := rig.TryHTTP(r.T, nil, server.Address, "GET /readyz")
	if status != http.StatusOK && status != http.StatusServiceUnavailable {
		r.T.Fatalf("%v answered /readyz with %d", server, status)
	}
	return status == http.StatusOK
}

// A hypervisor pauses the primary together with its clock, so it wakes still believing in its lease.
// One standby has heard nothing since either, and forwards to it.
func TestPrimaryWhoseClockFrozeAnswersNoProtocolFromItsOldWindow(t *testing.T) {
	r, members := rig.StartOneGroup(t, 3, time.Second)
	old, standby, successor := members[0], members[1], members[2]

	// A client on the primary's own machine freezes with it.
	clients := r.WarmUp(map[string]rig.Probe{
		"the library":                             r.ByLibrary(rig.NewMachine(t)),
		"the library on streams":                  r.ByLibrary(rig.NewMachine(t), "-streams"),
		"the library on that machine":             r.ByLibrary(r.Machines[old]),
		"the library on that machine, on streams": r.ByLibrary(r.Machines[old], "-streams"),
	})
	requests := r.WarmUp(map[string]rig.Probe{
		"a datagram":              rig.ByDatagram(old, rig.Direct),
		"a gRPC stream":           r.ByStream(old, rig.Direct),
		"a unary call":            r.ByUnaryCall(old),
		"HTTP":                    rig.ByHTTP(old),
		"PD":                      r.ByPD(old),
		"a datagram to a standby": rig.ByDatagram(standby, r.ViaStandby(rig.Direct, standby)),
		"a stream to a standby":   r.ByStream(standby, r.ViaStandby(rig.Direct, standby)),
		"a forwarded datagram":    rig.ByDatagram(standby, rig.Forwarded(rig.Direct)),
		"a forwarded stream":      r.ByStream(standby, rig.Forwarded(rig.Direct)),
		"a forwarded unary call":  r.ByUnaryCall(standby),
		"forwarded HTTP":          rig.ByHTTP(standby),
		"forwarded PD":            r.ByPD(standby),
	})

	r.Machines[old].SetClockRate(0)
	time.Sleep(100 * time.Millisecond) // Its last renewal is answered, so that it has a confirmed round to misuse.
	old.Pause()
	heal := r.CutFromStore(old, standby)
	floor := r.AwaitSuccessor(successor)

	// The clock stays frozen until every request has had time to arrive, and nobody else can answer first.
	reconnect := r.Network().Cut([]string{cluster.Clients}, append(r.Store(), successor.Address))
	old.Resume()
	clientsServed, requestsAnswered := r.AskAll(clients, floor), r.AskAll(requests, floor)
	time.Sleep(500 * time.Millisecond)
	if !believesInLease(r, old) {
		t.Error("the primary does not believe in its lease, so this test proves nothing")
	}
	r.Machines[old].SetClockRate(1)
	requestsAnswered()
	reconnect()
	heal()
	clientsServed()
}

// A machine that is suspended counts the time afterwards, but not on every one of its clocks.
func TestPrimaryThatSleptThroughItsLeaseKnowsIt(t *testing.T) {
	r, members := rig.StartOneGroup(t, 2, time.Second)
	old, standby := members[0], members[1]
	requests := r.WarmUp(map[string]rig.Probe{"a datagram": rig.ByDatagram(old, rig.Direct), "a stream": r.ByStream(old, rig.Direct)})

	old.Pause()
	wake := r.Machines[old].Suspend()
	r.CutFromStore(old)
	answered := askOnceReplaced(r, requests, standby)
	time.Sleep(100 * time.Millisecond) // So that the requests are the first thing that it finds.
	wake()
	old.Resume()

	if believesInLease(r, old) {
		t.Error("the primary still believes in its lease")
	}
	answered()
}

// Every member restarts just after it has granted a long lease. The primary's clock stands still, so it believes in that lease
// while its successor serves.
func TestPrimaryAnswersNothingOnTheLeaseOfAStoreThatHasRestarted(t *testing.T) {
	r, members := rig.StartOneGroup(t, 2, rig.LongLease)
	old, standby := members[0], members[1]
	requests := r.WarmUp(map[string]rig.Probe{"a datagram": rig.ByDatagram(old, rig.Direct), "a stream": r.ByStream(old, rig.Direct)})

	r.SetClockRates(0, old)
	r.CutFromStore(old)
	r.CutPower(r.Members()...)
	for _, p := range r.Members() {
		r.PowerOn(p)
	}

	answered := askOnceReplaced(r, requests, standby)
	time.Sleep(200 * time.Millisecond) // The requests arrive.
	r.SetClockRates(1, old)
	answered()
}

// A successor does not wait for the lease, so a primary whose clock is slow still believes in it.
func TestPrimaryWhoseClockIsSlowAnswersNothingBesideItsSuccessor(t *testing.T) {
	const crawl = 0.1
	for _, rate := range []float64{0.96, crawl} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			r, members := rig.StartOneGroup(t, 2, rig.LongLease)
			old, standby := members[0], members[1]
			requests := r.WarmUp(map[string]rig.Probe{"a datagram": rig.ByDatagram(old, rig.Direct), "a stream": r.ByStream(old, rig.Direct)})

			r.Machines[old].SetClockRate(rate)
			r.CutFromStore(old)

			answered := askOnceReplaced(r, requests, standby)
			if rate == crawl {
				time.Sleep(200 * time.Millisecond) // The requests arrive.
				if !believesInLease(r, old) {
					t.Error("the primary does not believe in its lease, so this test proves nothing")
				}
				r.Machines[old].SetClockRate(1)
			}
			answered()
			rig.Eventually(t, "its lease has ended", func() bool { return !believesInLease(r, old) })
		})
	}
}

// By their wall clocks, the members' grants are long over and the primary's lease has an hour to go.
func TestLeaseEndsOnTimeThoughWallClocksAreStepped(t *testing.T) {
	r, members := rig.StartOneGroup(t, 2, time.Second)
	old, standby := members[0], members[1]

	r.CutFromStore(old)
	r.Machines[old].StepWallClock(-time.Hour)
	for _, p := range r.Members() {
		r.Machines[p].StepWallClock(time.Hour)
	}

	expectNoOverlap(r, old, standby)
}

func TestWrongWallClocksOfOneMemberAndEveryServerDragNoTimestampAlong(t *testing.T) {
	r := rig.StartFaulty(t, rig.Shape{})
	for _, p := range append(r.Servers(), r.Leader()) {
		r.Machines[p].StepWallClock(time.Hour)
	}
	r.Primary(1).Kill()
	r.ServesAll()

	for tenant := range uint64(3) {
		if off := time.Until(stamp.Timestamp(r.Get(tenant + 1)).Time()); off.Abs() > time.Hour/2 {
			t.Errorf("tenant %d is %v from real time", tenant+1, off)
		}
	}
}

func TestNoTimestampGoesBackWhenEveryMachineRebootsAnHourBehind(t *testing.T) {
	r := rig.StartFaulty(t, rig.Shape{})

	r.Outage(func() {
		r.CutPower(r.Processes()...)
		for _, m := range r.Machines {
			m.StepWallClock(-time.Hour)
		}
		r.PowerOn(r.Processes()...)
	})
	r.ServesAll()
}

// The leader saves a command while the others' disks hang. It is cut off and steps down, and they lose the command with
// their power. A leader that was cut off first would save nothing, since it could reserve no place in the log.
func TestCommandThatADeposedLeaderTookIsConfirmedOnlyOnceDone(t *testing.T) {
	const newcomer, asSaved = 0x7654321, "\x1a\x07\x65\x43\x21" // In CBOR.
	r := rig.StartFaulty(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Idle: true})
	old := r.Leader()
	others := rig.Without(r.Members(), old)
	for _, p := range others {
		r.Machines[p].HangDisk(true)
	}
	created := r.Begin("tenant create %d", newcomer)
	rig.Eventually(t, "the old leader has saved the command", func() bool { return strings.Contains(rig.ReadFile(t, rig.LogOf(old)), asSaved) })
	rejoin := r.Network().Cut([]string{old.Address}, r.Network().Others(old.Address, cluster.Clients))
	r.CutPower(others...)
	rig.Eventually(t, "the old leader steps down", func() bool { return rig.TryHTTP(t, nil, old.Address, "GET /readyz") != http.StatusOK })

	for _, p := range others {
		r.Machines[p].HangDisk(false)
	}
	r.PowerOn(others...)
	r.Must(others[0].WaitReady(rig.Deadline(t, rig.Patience)))
	rejoin()

	created()
	r.Serves(newcomer)
}
