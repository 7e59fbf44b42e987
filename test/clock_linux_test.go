package test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// In most of these tests a primary is cut off from the store, so nobody can tell it that it has a
// successor. That successor starts above the primary's ceiling, so whatever the primary issues
// afterwards goes backward. There is no load: a probe asks at just the moment that would show it.

// startOneGroup returns a cluster with one group, whose members are all its servers, the primary first.
func startOneGroup(t *testing.T, servers int, lease time.Duration) (*faultyRig, []*cluster.Process) {
	t.Helper()
	r := startFaulty(t, shape{Config: cluster.Config{Servers: servers, Lease: lease, Network: true}, groups: 1, tenants: 1, idle: true})
	var members []*cluster.Process
	for _, address := range r.status().Group(1).Members {
		members = append(members, r.Process(address))
	}
	return r, members
}

func (r *faultyRig) cutFromStore(servers ...*cluster.Process) (heal func()) {
	var addresses []string
	for _, p := range servers {
		addresses = append(addresses, p.Address)
	}
	return r.Network().Cut(addresses, r.Store())
}

func (r *faultyRig) awaitSuccessor(standby *cluster.Process) (firstTimestamp uint64) {
	r.t.Helper()
	return r.askUntilServed("the successor", byDatagram(standby, direct))
}

// askAll uses all the probes at once, and demands that none gets a timestamp below floor.
func (r *faultyRig) askAll(probes map[string]probe, floor uint64) (wait func()) {
	var asking sync.WaitGroup
	for name, through := range probes {
		asking.Go(func() {
			if got := r.ask(through); got != 0 && got <= floor {
				r.t.Errorf("%s got %d after the successor had issued %d", name, got, floor)
			}
		})
	}
	r.t.Cleanup(asking.Wait)
	return asking.Wait
}

// expectNoOverlap demands that the old primary's lease is over by the moment that its successor first answers.
func (r *faultyRig) expectNoOverlap(old, standby *cluster.Process) {
	r.t.Helper()
	r.awaitSuccessor(standby)
	if r.believesInLease(old) {
		r.t.Error("the successor has answered, and the old primary still holds its lease")
	}
}

func (r *faultyRig) believesInLease(server *cluster.Process) bool {
	r.t.Helper()
	status := tryHTTP(r.t, nil, server.Address, "GET /readyz")
	if status != http.StatusOK && status != http.StatusServiceUnavailable {
		r.t.Fatalf("%v answered /readyz with %d", server, status)
	}
	return status == http.StatusOK
}

// warmUp demands that each probe works while nothing is wrong, or its silence later would prove nothing.
func (r *faultyRig) warmUp(probes map[string]probe) map[string]probe {
	r.t.Helper()
	for name, through := range probes {
		r.askUntilServed(name, through)
	}
	return probes
}

// A hypervisor pauses the primary together with its clock, so it wakes still believing in its lease.
// One standby has heard nothing since either, and forwards to it.
func TestPrimaryWhoseClockFrozeAnswersNoProtocolFromItsOldWindow(t *testing.T) {
	r, members := startOneGroup(t, 3, time.Second)
	old, standby, successor := members[0], members[1], members[2]

	// A client on the primary's own machine freezes with it.
	clients := r.warmUp(map[string]probe{
		"the library":                             r.byLibrary(newMachine(t)),
		"the library on streams":                  r.byLibrary(newMachine(t), "-streams"),
		"the library on that machine":             r.byLibrary(r.machines[old]),
		"the library on that machine, on streams": r.byLibrary(r.machines[old], "-streams"),
	})
	requests := r.warmUp(map[string]probe{
		"a datagram":              byDatagram(old, direct),
		"a gRPC stream":           r.byStream(old, direct),
		"a unary call":            r.byUnaryCall(old),
		"HTTP":                    byHTTP(old),
		"PD":                      r.byPD(old),
		"a datagram to a standby": byDatagram(standby, r.viaStandby(direct, standby)),
		"a stream to a standby":   r.byStream(standby, r.viaStandby(direct, standby)),
		"a forwarded datagram":    byDatagram(standby, forwarded(direct)),
		"a forwarded stream":      r.byStream(standby, forwarded(direct)),
		"a forwarded unary call":  r.byUnaryCall(standby),
		"forwarded HTTP":          byHTTP(standby),
		"forwarded PD":            r.byPD(standby),
	})

	r.machines[old].SetClockRate(0)
	time.Sleep(100 * time.Millisecond) // Its last renewal is answered, so that it has a confirmed round to misuse.
	old.Pause()
	heal := r.cutFromStore(old, standby)
	floor := r.awaitSuccessor(successor)

	// The clock stays frozen until every request has had time to arrive, and nobody else can answer first.
	reconnect := r.Network().Cut([]string{cluster.Clients}, append(r.Store(), successor.Address))
	old.Resume()
	clientsServed, requestsAnswered := r.askAll(clients, floor), r.askAll(requests, floor)
	time.Sleep(500 * time.Millisecond)
	if !r.believesInLease(old) {
		t.Error("the primary does not believe in its lease, so this test proves nothing")
	}
	r.machines[old].SetClockRate(1)
	requestsAnswered()
	reconnect()
	heal()
	clientsServed()
}

// A machine that is suspended counts the time afterwards, but not on every one of its clocks.
func TestPrimaryThatSleptThroughItsLeaseKnowsIt(t *testing.T) {
	r, members := startOneGroup(t, 2, time.Second)
	old, standby := members[0], members[1]
	requests := r.warmUp(map[string]probe{"a datagram": byDatagram(old, direct), "a stream": r.byStream(old, direct)})

	old.Pause()
	wake := r.machines[old].Suspend()
	r.cutFromStore(old)
	answered := r.askAll(requests, r.awaitSuccessor(standby))
	time.Sleep(100 * time.Millisecond) // So that the requests are the first thing that it finds.
	wake()
	old.Resume()

	if r.believesInLease(old) {
		t.Error("the primary still believes in its lease")
	}
	answered()
}

func TestRestartedStoreHonoursTheLeaseThatItForgot(t *testing.T) { restartUnderALease(t, longLease) }

func TestStoreRestartedWithAShorterLeaseHonoursTheLongerOne(t *testing.T) {
	restartUnderALease(t, 250*time.Millisecond)
}

// restartUnderALease restarts every member just after they have granted a long lease, which they keep only in
// memory. The clocks stand still meanwhile, so the lease has all its time left however long processes take to
// start. The members' clocks stop first and start last, so that they gain nothing on the primary's clock.
func restartUnderALease(t *testing.T, newLease time.Duration) {
	r, members := startOneGroup(t, 2, longLease)
	old, standby := members[0], members[1]

	r.setClockRates(0, append(r.Members(), old)...)
	r.cutFromStore(old)
	r.cutPower(r.Members()...)
	for _, p := range r.Members() {
		p.Args = append(p.Args, "--lease", newLease.String())
		r.powerOn(p)
	}
	for _, p := range r.Members() {
		eventually(t, "the member has started again", func() bool { return strings.Count(p.Log(), "store member started") == 2 })
	}
	r.setClockRates(1, old)
	r.setClockRates(1, r.Members()...)

	r.expectNoOverlap(old, standby)
}

// docs/guarantees.md assumes that clocks run within 4% of each other.
func TestLeaseEndsOnTimeThoughThePrimarysClockIsSlow(t *testing.T) {
	r, members := startOneGroup(t, 2, longLease)
	old, standby := members[0], members[1]

	r.machines[old].SetClockRate(0.96)
	r.cutFromStore(old)

	r.expectNoOverlap(old, standby)
}

// By their wall clocks, the members' grants are long over and the primary's lease has an hour to go.
func TestLeaseEndsOnTimeThoughWallClocksAreStepped(t *testing.T) {
	r, members := startOneGroup(t, 2, time.Second)
	old, standby := members[0], members[1]

	r.cutFromStore(old)
	r.machines[old].StepWallClock(-time.Hour)
	for _, p := range r.Members() {
		r.machines[p].StepWallClock(time.Hour)
	}

	r.expectNoOverlap(old, standby)
}

func TestWrongWallClocksOfOneMemberAndEveryServerDragNoTimestampAlong(t *testing.T) {
	r := startFaulty(t, shape{})
	for _, p := range append(r.Servers(), r.leader()) {
		r.machines[p].StepWallClock(time.Hour)
	}
	r.primary(1).Kill()
	r.servesAll()

	for tenant := range uint64(3) {
		if off := time.Until(stamp.Timestamp(r.get(tenant + 1)).Time()); off.Abs() > time.Hour/2 {
			t.Errorf("tenant %d is %v from real time", tenant+1, off)
		}
	}
}

func TestNoTimestampGoesBackWhenEveryMachineRebootsAnHourBehind(t *testing.T) {
	r := startFaulty(t, shape{})

	r.outage(func() {
		r.cutPower(r.Processes()...)
		for _, m := range r.machines {
			m.StepWallClock(-time.Hour)
		}
		r.powerOn(r.Processes()...)
	})
	r.servesAll()
}

// The leader saves a command while the others' disks hang. It is cut off and steps down, and they lose the command with
// their power. A leader that was cut off first would save nothing, since it could reserve no place in the log.
func TestCommandThatADeposedLeaderTookIsConfirmedOnlyOnceDone(t *testing.T) {
	const newcomer, asSaved = 0x7654321, "\x1a\x07\x65\x43\x21" // In CBOR.
	r := startFaulty(t, shape{Config: cluster.Config{Lease: longLease, Network: true}, idle: true})
	old := r.leader()
	others := without(r.Members(), old)
	for _, p := range others {
		r.machines[p].HangDisk(true)
	}
	created := r.begin("tenant create %d", newcomer)
	eventually(t, "the old leader has saved the command", func() bool { return strings.Contains(readFile(t, logOf(old)), asSaved) })
	rejoin := r.Network().Cut([]string{old.Address}, r.Network().Others(old.Address, cluster.Clients))
	r.cutPower(others...)
	eventually(t, "the old leader steps down", func() bool { return tryHTTP(t, nil, old.Address, "GET /readyz") != http.StatusOK })

	for _, p := range others {
		r.machines[p].HangDisk(false)
	}
	r.powerOn(others...)
	r.must(others[0].WaitReady(deadline(t, patience)))
	rejoin()

	created()
	r.serves(newcomer)
}
