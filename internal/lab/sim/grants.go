package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/grant"
)

// In a real store member, the grant path runs at the same time as the core, and the two meet only at the grant path's
// lock. The simulator has one thread, so it interleaves them at that lock: a renewal may be answered in the middle of
// the core's event, just before the core takes the lock.

// maxRenewalWait is the longest that a renewal waits for an event of the core to interleave with.
const maxRenewalWait = 200 * time.Microsecond

// grantLock is the lock of a member's grant path.
type grantLock struct{ member *Member }

// Lock lets the grant path win the lock from the core, half the time.
func (l *grantLock) Lock() {
	p := l.member
	if !p.answering && len(p.renewals) > 0 && p.machine.World.Chance(0.5) {
		p.answerRenewals()
	}
}

func (l *grantLock) Unlock() {}

// grantsNow reports whether a message is for the machine's grant path, and that is running.
func (m *Machine) grantsNow(message *msg.Message) bool {
	return message != nil && (message.Renew != nil || message.Gathered()) && m.Member() != nil && (!m.Paused || m.stalled)
}

// receiveRenewal queues the event that delivers a renewal, and runs it shortly unless the lock has done so.
func (p *Member) receiveRenewal(event func(clock.Instant)) {
	m := p.machine
	p.renewals = append(p.renewals, event)
	m.World.After(m.World.Between(time.Microsecond, maxRenewalWait), func() {
		switch {
		case m.Member() != p:
		case m.Paused && !m.stalled:
			m.Perform(func(clock.Instant) { p.answerRenewals() })
		default:
			p.answerRenewals()
		}
	})
}

func (p *Member) answerRenewals() {
	for len(p.renewals) > 0 {
		event := p.renewals[0]
		p.renewals = slices.Delete(p.renewals, 0, 1)
		event(p.machine.Clock())
	}
}

// Step gives a renewal or a gathered round to the grant path, and any other message to the core.
func (p *Member) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	if message.Renew == nil && !message.Gathered() {
		p.Member.Step(now, from, p.capVersion(p.prepared(message)))
		return
	}
	var response grant.Response
	p.answering = true
	p.Grants.NoteWall(now, p.machine.Wall())
	if message.Gathered() {
		p.Grants.Gather(now, from, message, p.sendGathered)
	} else {
		response = p.Grants.Answer(now, from, message.Cluster, message.Renew)
	}
	p.Grants.Flush(now, p.sendGathered)
	p.answering = false
	if response.Send && message.Renew.AsksLanes {
		response.Grant.Lanes = p.machine.World.Setup.Lanes
	}
	if response.Grant.Round != 0 {
		p.noteGranted(message.Renew)
	}
	if response.Send {
		p.grants.Send(from, &msg.Message{Cluster: response.Cluster, Grant: new(response.Grant)})
		p.machine.Post(&p.grants)
	}
	if response.Wake {
		p.machine.doAfter(p.machine.World.About(20*time.Microsecond), p.TakeRenewals)
	}
}

// sendGathered sends a copy of a message, since the grant path reuses it.
func (p *Member) sendGathered(to ids.Address, message *msg.Message) {
	p.grants.Send(to, assert.Must(msg.Decode(message.Encode())))
	p.machine.Post(&p.grants)
}

// Stall stops a store member's core, as a long step does, while its grant path goes on. It pauses any other process.
// Resume ends the stall.
func (m *Machine) Stall() {
	m.Pause()
	m.stalled = m.Member() != nil
	m.World.Tracef("  but the grant path of %v runs: %t", m, m.stalled)
}
