package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// Clocks with ordinarySkew are 200 ppm apart at most, and those with wideSkew 4%.
	ordinarySkew = 0.0001
	wideSkew     = 0.02

	day = 24 * time.Hour
	// aimGap keeps aimed faults, which cause further moments to aim at, from feeding on themselves.
	aimGap = 20 * time.Millisecond
)

// fault does harm to a victim, or around it, and returns what undoes that; or nil.
type fault func(r *run, victim *Machine) (undo func())

var faults = []fault{
	(*run).crash, (*run).bounce, (*run).terminate, (*run).blackout, (*run).storeBlackout, (*run).ambush, (*run).blindside,
	(*run).pause, (*run).freeze,
	(*run).isolate, (*run).strand, (*run).partition, (*run).cutLinks, (*run).firewall, (*run).hide,
	(*run).muffle, (*run).noise, (*run).echo,
	(*run).slowDisk, (*run).hangDisk, (*run).swapDisk, (*run).swapDisk, (*run).revert, (*run).rewind, (*run).relapse,
	(*run).stepWall, (*run).stepWalls, (*run).changeLease,
}

// moment is a step of the protocol at which a fault is most likely to find a mistake.
type moment int

const (
	elected moment = iota
	admitting
	restarting
	sealed
	revoking
	promoted
	woke
	moments
)

func (r *run) startFaults() {
	r.notice = r.aimAt
	r.every(r.mix.faultGap, func() { r.inflict(r.victim()) })
	r.every(time.Second, r.backUp)
}

func (r *run) victim() *Machine {
	m := pick(r.rand, r.Leader(), r.Primary(r.tenant()), r.Primary(r.tenant()),
		pick(r.rand, r.Members...), pick(r.rand, r.Servers...), pick(r.rand, r.machines...))
	if m == nil {
		return pick(r.rand, r.Members...)
	}
	return m
}

func (r *run) inflict(victim *Machine) {
	if r.now < r.hush {
		return
	}
	if undo := pick(r.rand, r.mix.faults...)(r, victim); undo != nil {
		r.faults++
		r.later(r.outage(), undo)
	}
}

// linger gives one long fault a run the time to play out, and perhaps the stage to itself.
func (r *run) linger(d time.Duration) {
	if !r.lingered {
		r.lingered, r.end, r.hush = true, max(r.end, r.now+d), r.now+pick(r.rand, 0, d)
	}
}

// outage draws how long a fault lasts. Many end just as a lease does, or just after a failover.
func (r *run) outage() time.Duration {
	if r.chance(0.3) {
		return r.between(r.setup.Lease*8/10, 2*r.setup.Lease)
	}
	return r.between(r.mix.longest/30, r.mix.longest)
}

// noticeChanges finds the moments in what a catalog has applied after a revision.
func (w *World) noticeChanges(c *catalog.Catalog, after ids.Revision) {
	for _, s := range c.ServersWhere(func(s *catalog.Server) bool { return s.Revision > after && s.State == catalog.Revoking }) {
		w.notice(revoking, w.at[s.Address])
	}
	for _, g := range c.GroupsWhere(func(g *catalog.Group) bool { return g.Revision > after && g.Primary != "" }) {
		w.tracef("  catalog %d: group %d has members %v, epoch %d, seal %v, tenants %v",
			g.Revision, g.ID, g.Members, g.Epoch, g.Seal, c.Tenants(g.ID))
		if g.Seal.Revision > after {
			w.notice(sealed, w.at[g.Primary])
		}
		if g.Promoted > after {
			w.notice(promoted, w.at[g.Primary])
		}
	}
}

func (r *run) aimAt(moment moment, subject *Machine) {
	if moment == promoted || moment == woke {
		r.probe(r.tenant())
	}
	if r.now < r.aimed+aimGap || !r.chance(r.mix.aim[moment]) {
		return
	}
	r.aimed = r.now
	r.later(r.between(r.setup.Latency/10, 3*(r.setup.Latency+r.setup.Sync)), func() {
		r.inflict(pick(r.rand, subject, subject, r.victim()))
	})
}

func (r *run) crash(m *Machine) func() {
	pick(r.rand, m.Kill, m.PowerOff)()
	return m.Start
}

func (r *run) bounce(m *Machine) func() {
	r.later(r.between(time.Millisecond, 100*time.Millisecond), r.crash(m))
	return m.Start
}

func (r *run) terminate(m *Machine) func() {
	m.Terminate()
	r.later(leaveTimeout+time.Second, m.Start)
	return m.Start
}

func (r *run) blackout(*Machine) func() {
	return r.powerOff(pick(r.rand, r.machines, some(r.rand, r.machines)))
}

func (r *run) storeBlackout(*Machine) func() {
	return r.powerOff(pick(r.rand, r.Members, some(r.rand, r.Members)))
}

// ambush restarts store members, who forget their promises, just as a primary is stranded with its lease.
func (r *run) ambush(m *Machine) func() {
	side := append(some(r.rand, r.Clients), m)
	r.later(2*r.setup.Lease, r.Cut(side, r.Others(side...)))
	for _, member := range pick(r.rand, r.Members, some(r.rand, r.Members)) {
		r.bounce(member)
	}
	return func() {}
}

// blindside keeps all news from a primary, which is revoked for that in mid-lease while the members restart in turn.
func (r *run) blindside(m *Machine) func() {
	news := func(m *msg.Message) bool {
		return connections(m) || m != nil && m.Grant != nil && m.Grant.Revoking
	}
	r.later(5*time.Second, r.Disturb(r.Members, []*Machine{m}, Noise{Loss: 1, Only: news}))
	r.later(5*time.Second, r.Cut(some(r.rand, r.Clients), []*Machine{m})) // These will find its successor.
	r.operate()
	r.linger(6 * time.Second)
	for i, member := range shuffled(r.rand, r.Members) {
		r.later(2*time.Second+time.Duration(i)*300*ms+r.about(100*ms), func() { r.bounce(member) })
	}
	return func() {}
}

func (r *run) powerOff(machines []*Machine) func() {
	for _, m := range machines {
		m.PowerOff()
	}
	spread := r.between(time.Millisecond, r.mix.longest)
	return func() {
		for _, m := range machines {
			r.later(r.between(spread/100, spread), m.Start)
		}
	}
}

func (r *run) pause(m *Machine) func() {
	m.Pause()
	return m.Resume
}

func (r *run) freeze(m *Machine) func() {
	if _, isClient := m.process.(*clientShell); !r.mix.freezes || isClient && !r.setup.Confirmed {
		return r.pause(m)
	}
	m.Freeze()
	return m.Resume
}

// sever cuts two sides apart: both ways or one, losing messages or holding them up.
func (r *run) sever(a, b []*Machine) func() { return r.severOnly(nil, a, b) }

func (r *run) severOnly(only func(*msg.Message) bool, a, b []*Machine) func() {
	noise := pick(r.rand, Noise{Loss: 1}, Noise{Loss: 1}, Noise{Stall: true})
	noise.Only = only
	switch r.rand.IntN(4) {
	case 0:
		return r.Disturb(a, b, noise)
	case 1:
		return r.Disturb(b, a, noise)
	}
	return r.disturbBoth(a, b, noise)
}

func (r *run) isolate(m *Machine) func() { return r.sever([]*Machine{m}, r.Others(m)) }

// strand cuts a machine off together with some clients, and perhaps a minority of the store.
func (r *run) strand(m *Machine) func() {
	side := slices.Concat([]*Machine{m}, some(r.rand, r.Clients), shuffled(r.rand, r.Members)[:r.rand.IntN(r.majority())])
	return r.sever(side, r.Others(side...))
}

func (r *run) partition(*Machine) func() {
	side := some(r.rand, r.machines)
	return r.sever(side, r.Others(side...))
}

func (r *run) cutLinks(m *Machine) func() {
	return r.sever([]*Machine{m}, pick(r.rand, r.Members, some(r.rand, r.Members), some(r.rand, r.machines)))
}

// firewall stops connections or datagrams between a machine and some of the store, and lets the other kind pass.
func (r *run) firewall(m *Machine) func() {
	return r.severOnly(pick(r.rand, connections, connections, datagrams), []*Machine{m}, some(r.rand, r.Members))
}

// hide lets a primary keep its lease while its clients, and perhaps its standbys, cannot reach it.
func (r *run) hide(m *Machine) func() {
	return r.sever([]*Machine{m}, pick(r.rand, r.Clients, slices.Concat(r.Clients, r.Servers)))
}

func datagrams(m *msg.Message) bool { return m != nil && m.Urgent() }

func connections(m *msg.Message) bool { return m != nil && !m.Urgent() }

// No network tells the rest apart, so no service is owed while it does; but it must do no harm.
var selections = []func(*msg.Message) bool{
	datagrams, connections,
	func(m *msg.Message) bool { return m != nil && m.Forward != nil },
	func(m *msg.Message) bool { return m != nil && m.Raft != nil },
	func(m *msg.Message) bool { return m != nil && m.Deltas != nil },
	func(m *msg.Message) bool { return m != nil && m.Grant != nil },
	func(m *msg.Message) bool { return m != nil && m.Proposal != nil },
	func(m *msg.Message) bool { return m != nil && (m.Join != nil || m.JoinReply != nil) },
}

// muffle stops one sort of message, as when a connection is stuck while datagrams pass.
func (r *run) muffle(m *Machine) func() {
	noise := Noise{Loss: 1, Stall: r.chance(0.5), Only: pick(r.rand, selections...)}
	return r.disturbBoth([]*Machine{m}, r.Others(m), noise)
}

func (r *run) noise(m *Machine) func() {
	noise := Noise{
		Loss: pick(r.rand, 0, 0.02, 0.3), Repeat: pick(r.rand, 0, 0.1),
		Late: pick(r.rand, 0, 0.1, 1), Delay: r.between(time.Millisecond, 3*r.setup.Lease),
	}
	if r.chance(0.5) {
		return r.Disturb(r.machines, r.machines, noise)
	}
	return r.disturbBoth([]*Machine{m}, r.Others(m), noise)
}

// echo makes copies of a machine's messages turn up long afterwards.
func (r *run) echo(m *Machine) func() {
	return r.disturbBoth([]*Machine{m}, r.Others(m), Noise{Repeat: 0.5, Delay: 20 * time.Second})
}

func (r *run) memberNear(m *Machine) *Machine {
	if m.drive == nil {
		return pick(r.rand, r.Members...)
	}
	return m
}

func (r *run) slowDisk(m *Machine) func() {
	m = r.memberNear(m)
	m.SlowDisk(r.between(10*time.Millisecond, time.Second))
	return m.MendDisk
}

func (r *run) hangDisk(m *Machine) func() {
	m = r.memberNear(m)
	m.HangDisk()
	return m.MendDisk
}

// diskCopy is what a store member's disk held at some moment.
type diskCopy struct {
	file  []byte
	taken time.Duration
}

func (r *run) copyDisk(m *Machine) diskCopy { return diskCopy{m.Backup(), r.now} }

func (r *run) backUp() {
	for _, m := range r.Members {
		r.backups[m] = append(r.backups[m], r.copyDisk(m))
	}
}

func (r *run) mayForget(m *Machine) bool {
	forgetful := where(r.Members, func(other *Machine) bool { return other == m || other.drive.forgot || !other.drive.formed })
	return len(forgetful) <= r.mix.maxForgetful
}

// swapDisk restarts a member with an empty, old or corrupt disk.
func (r *run) swapDisk(m *Machine) func() {
	m = r.memberNear(m)
	if !r.mayForget(m) {
		return nil
	}
	var file []byte
	switch kind := r.rand.IntN(4); {
	case !r.mix.oldDisks || kind == 0:
	case kind == 1 && len(m.Backup()) > 0:
		file = slices.Clone(m.Backup()) // Damage to the last record passes for a torn write, so it makes an old disk.
		file[r.rand.IntN(len(file))] ^= 1 << r.rand.IntN(8)
	case len(r.backups[m]) > 0:
		file = pick(r.rand, r.backups[m]...).file
	}
	m.SwapDisk(file)
	return m.Start
}

// revert puts a store member's machine back to a snapshot: its disk and its wall clock are old together.
func (r *run) revert(*Machine) func() {
	m := r.wrongClock()
	if m.drive == nil || len(r.backups[m]) == 0 || !r.mix.oldDisks || !r.mayForget(m) {
		return nil
	}
	r.putBack(m, pick(r.rand, r.backups[m]...))
	return m.Start
}

// putBack gives a member an old disk; and an old wall clock with it, if this is the machine whose clock may be wrong.
func (r *run) putBack(m *Machine, old diskCopy) {
	m.SwapDisk(old.file)
	if m == r.wrongClock() {
		m.SetWall(r.commonWallError + old.taken - r.now)
	}
}

// rewind tries to make the store lose entries. A minority misses them; then the
// rest lose power, with or without the servers, and one comes back with another disk.
func (r *run) rewind(*Machine) func() {
	members := shuffled(r.rand, r.Members)
	laggards, swapped, holders := members[:r.majority()-1], members[r.majority()-1], members[r.majority():]
	backup := r.copyDisk(swapped)
	r.linger(7 * time.Second) // The restart waits seconds for the holders.
	mend := r.Cut(laggards, r.Others(laggards...))
	for _, write := range []func(){r.operate, r.moveAhead, r.moveAhead} {
		r.later(r.between(time.Millisecond, 500*time.Millisecond), write)
	}
	return func() {
		r.later(r.between(time.Second, 10*time.Second), r.powerOff(holders))
		if r.chance(0.8) {
			r.later(0, r.powerOff(pick(r.rand, r.Servers, r.Servers, some(r.rand, r.Servers))))
		}
		if r.mix.oldDisks && r.mayForget(swapped) {
			r.putBack(swapped, backup)
		} else {
			r.swapDisk(swapped)
		}
		swapped.Start()
		mend()
	}
}

// relapse tries for two restarts, of which the second knows nothing of the first. A minority is lost,
// often in the midst of an advance. One restart is made from it and one from the rest, each with the same old disk.
func (r *run) relapse(*Machine) func() {
	if r.lingered || r.mix.losesCopies {
		return nil
	}
	members := shuffled(r.rand, r.Members)
	laggards, swapped, holders := members[:r.majority()-1], members[r.majority()-1:r.majority()], members[r.majority():]
	backup, sides := r.copyDisk(swapped[0]), [][]*Machine{holders, laggards}
	restartWith := func(side []*Machine) {
		r.powerOff(slices.Concat(r.Members, r.Servers))
		if r.mix.oldDisks && r.mayForget(swapped[0]) {
			r.putBack(swapped[0], backup)
		}
		r.later(20*ms, func() { r.heal(slices.Concat(side, swapped, r.Servers)) })
	}
	first := r.about(40*ms + 5*(r.setup.Latency+r.setup.Sync))
	if r.chance(0.3) {
		first, sides = r.about(8*time.Second), shuffled(r.rand, sides)
	}
	second := first + 3500*ms + r.setup.Lease
	r.linger(second + 4*time.Second)
	r.Submit(r.advance(r.tenant()), func(catalog.Outcome) {})
	r.later(2*r.setup.Latency+r.between(r.setup.Latency/10, 20*ms), func() { // They can still acknowledge what they are saving.
		r.later(first, r.Disturb(r.Others(laggards...), laggards, Noise{Loss: 1}))
	})
	r.later(first, func() { restartWith(sides[0]) })
	r.later(second, func() { restartWith(sides[1]) })
	return func() {}
}

// changeLease restarts a member with another --lease, which the others take up when they next start.
func (r *run) changeLease(m *Machine) func() {
	if r.mix.losesEntries {
		return nil
	}
	r.setup.Lease = drawLease(r.rand)
	r.tracef("set --lease to %v", r.setup.Lease)
	return r.bounce(r.memberNear(m))
}

func (r *run) wallStep() time.Duration {
	return pick(r.rand, time.Millisecond/2, time.Second, time.Minute, day, day) * pick[time.Duration](r.rand, 1, -1)
}

// wrongClock returns the one machine of this run whose wall clock may be wrong by itself: a store member, or a server.
func (r *run) wrongClock() *Machine { return r.machines[r.setup.Seed%uint64(len(r.Members)+1)] }

// stepWall sets that machine's clock wrong, either way. It is put right at once, or at a reboot.
func (r *run) stepWall(*Machine) func() {
	m := r.wrongClock()
	m.SetWall(m.wallError + r.wallStep())
	return func() {
		if r.chance(0.3) {
			m.PowerOff()
			r.later(r.outage(), m.Start)
		}
		m.SetWall(r.commonWallError)
	}
}

// stepWalls sets many clocks wrong together. Where a restart may lose entries, all go forward, and stay there.
func (r *run) stepWalls(*Machine) func() {
	step, machines := r.wallStep(), slices.Concat(r.Members, r.Servers)
	if r.mix.losesEntries {
		step = step.Abs()
		r.commonWallError += step
	} else {
		machines = pick(r.rand, machines, r.Members, some(r.rand, machines))
	}
	for _, m := range machines {
		m.SetWall(m.wallError + step)
	}
	return func() {
		for _, m := range machines {
			if !r.mix.losesEntries {
				m.SetWall(0)
			}
		}
	}
}
