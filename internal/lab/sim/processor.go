package sim

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A store member's work takes no time, unless its machine is given a processor. Then each message that it reads or sends, each
// handshake and each entry costs about what it does in a real member under TLS, and what arrives meanwhile waits.
// journal/decisions/fleets-budget.md has the profiles behind these costs.
const (
	leaseCost     = 7 * time.Microsecond  // To read or send a renewal, a grant, or part of a gathered round.
	datagramCost  = 20 * time.Microsecond // Likewise any other datagram.
	linkCost      = 35 * time.Microsecond // Likewise a message on a link, which has a goroutine and a system call to itself.
	batchedCost   = 12 * time.Microsecond // To read one that has waited behind another on its link.
	handshakeCost = time.Millisecond
	listedCost    = time.Microsecond // For each group or tenant in a report, and each request.
	kilobyteCost  = 2 * time.Microsecond
	eventCost     = 50 * time.Microsecond // Of a tick, or of an entry.
	// A tick, and an entry that changes the view, also pass over the fleet.
	tickCostPerServer, changeCostPerServer = 700 * time.Nanosecond, 200 * time.Nanosecond

	// socketRoom is how many datagrams a socket holds.
	socketRoom = 4096
	// linkWait is how long a message waits for its link's handshake, as in package transport.
	linkWait = time.Second
)

// source is where some of a member's work waits. Those that have work get equal shares of the processor.
type source int

const (
	leaseSocket source = iota
	peerSocket
	serversLinks
	membersLinks
	handshakes
	timer
	sources
)

// Processor is the CPU of a store member's machine.
type Processor struct {
	Used map[string]time.Duration // Of one core, by the kind of work. A scenario may clear it.

	machine   *Machine
	cores     float64
	process   Process // Whose work waits.
	waiting   [sources][]job
	had       [sources]time.Duration
	serving   source
	freeAt    time.Duration
	running   bool
	overflows uint32
	links     map[[2]*Machine]*securedLink
	unread    map[*Machine]int // How many messages wait on each link.

	applied, changed ids.Position
}

// job is some work that waits.
type job struct {
	since time.Duration
	do    func()
}

// securedLink is one way between two processes.
type securedLink struct {
	from, to Process
	up       bool
	held     []func()
}

// GiveProcessor limits a member to so many cores. Its links count as new.
func (m *Machine) GiveProcessor(cores float64) *Processor {
	m.processor = &Processor{Used: map[string]time.Duration{}, machine: m, cores: cores, links: map[[2]*Machine]*securedLink{}, unread: map[*Machine]int{}}
	return m.processor
}

// SetCores changes how many cores the member has.
func (p *Processor) SetCores(cores float64) { p.cores = cores }

func (p *Processor) charge(kind string, cost time.Duration) {
	p.Used[kind] += cost
	p.had[p.serving] += cost
	p.freeAt = max(p.freeAt, p.machine.World.now) + time.Duration(float64(cost)/p.cores)
}

// add queues some work.
func (p *Processor) add(s source, work func()) {
	if p.process != p.machine.Process {
		p.process, p.waiting = p.machine.Process, [sources][]job{}
		clear(p.unread)
	}
	if s <= peerSocket && len(p.waiting[s]) >= socketRoom {
		p.overflows++
		return
	}
	if len(p.waiting[s]) == 0 { // A source saves up no time while it has no work.
		p.had[s] = max(p.had[s], p.had[p.serving])
	}
	p.waiting[s] = append(p.waiting[s], job{p.machine.World.now, work})
	if !p.running {
		p.running = true
		p.runWhenFree()
	}
}

func (p *Processor) runWhenFree() {
	w := p.machine.World
	w.After(max(p.freeAt-w.now, 0), p.run)
}

// run does one piece of work, of the source that has had least.
func (p *Processor) run() {
	if p.machine.Paused {
		p.freeAt = p.machine.World.now + time.Millisecond
	}
	if p.freeAt > p.machine.World.now {
		p.runWhenFree()
		return
	}
	next := sources
	for s := range sources {
		if len(p.waiting[s]) > 0 && (next == sources || p.had[s] < p.had[next]) {
			next = s
		}
	}
	if next == sources || p.process != p.machine.Process {
		p.running = false
		return
	}
	work := p.waiting[next][0]
	p.serving, p.waiting[next] = next, p.waiting[next][1:]
	work.do()
	p.runWhenFree()
}

// receive has the member read a message in its turn.
func (p *Processor) receive(from *Machine, message *msg.Message, entries int, event func(clock.Instant)) {
	s := serversLinks
	switch {
	case message != nil && message.AboutLease():
		s = leaseSocket
	case message == nil || message.Urgent():
		s = peerSocket
	case from.Drive != nil:
		s = membersLinks
	}
	kind, cost := costOf(message, entries)
	if s > peerSocket {
		if p.unread[from] > 0 {
			cost -= linkCost - batchedCost
		}
		p.unread[from]++
	}
	p.add(s, func() {
		if s > peerSocket {
			p.unread[from]--
		}
		p.charge(kind, cost)
		p.machine.paths.NoteBacklog(p.machine.Clock(), p.backlog())
		p.machine.receive(message, event)
	})
}

func (p *Processor) backlog() fallback.Backlog {
	b := fallback.Backlog{Overflows: p.overflows}
	for _, waiting := range p.waiting[:peerSocket+1] {
		if len(waiting) > 0 {
			b.Wait = max(b.Wait, p.machine.World.now-waiting[0].since)
		}
	}
	return b
}

// tick has the member's timer fire in its turn.
func (p *Processor) tick() {
	m := p.machine
	p.add(timer, func() {
		p.charge("ticks", eventCost+tickCostPerServer*time.Duration(len(m.Member().Catalog().Servers)))
		m.Perform(m.timerFired)
	})
}

// chargeForEntries is called after each event. It takes all the entries of an event that changes the view to have changed it.
func (p *Processor) chargeForEntries(member *Member) {
	c, cost := member.Catalog(), eventCost
	if c.Changed != p.changed {
		cost += changeCostPerServer * time.Duration(len(c.Servers))
	}
	for at := p.applied.Revision; at != 0 && at < c.Applied.Revision; at++ {
		p.charge("entries", cost)
	}
	p.applied, p.changed = c.Applied, c.Changed
}

// costOf returns what kind of work it is to read or send a message, and how long that takes.
func costOf(m *msg.Message, entries int) (kind string, cost time.Duration) {
	listed := time.Duration(entries) * listedCost
	switch {
	case m == nil:
		return "requests", datagramCost + listed
	case m == Stream:
		return "copies and streams", linkCost + listed
	case m.Unheard != nil:
		return "notices", linkCost
	case m.Gathered():
		return "gathered rounds", leaseCost
	case m.AboutLease():
		return "renewals", leaseCost
	case m.Requests != nil || m.Replies != nil:
		return "servers' questions", datagramCost + listed
	case m.Mark != nil || m.NextMark != nil || m.SaveMark != nil || m.MarkAnswer != nil:
		return "marks", datagramCost
	case m.ClockQuery != nil || m.ClockAnswer != nil:
		return "clocks", datagramCost
	case m.Heartbeat != nil:
		return "heartbeats", datagramCost
	case m.Probe != nil:
		return "heartbeats", linkCost
	case m.Membership != nil || m.Testimony != nil:
		return "memberships", datagramCost
	case m.Urgent():
		return "other datagrams", datagramCost
	case m.LargeBytes() > 0:
		return "views", linkCost + time.Duration(m.LargeBytes()>>10)*kilobyteCost
	case m.Deltas != nil:
		return "deltas", linkCost + time.Duration(len(m.Encode())>>10)*kilobyteCost
	case m.Load != nil:
		return "reports", linkCost + time.Duration(len(m.Load.Groups)+len(m.Load.Tenants))*listedCost
	case m.Proposal != nil && m.Proposal.Register != nil:
		return "registrations", linkCost
	case m.Proposal != nil && m.Proposal.Claim != nil:
		return "claims", linkCost
	case m.Proposal != nil || m.Raised != nil:
		return "raises", linkCost
	case m.Forward != nil:
		return "forwarded proposals", linkCost
	}
	return "the log", linkCost
}

// hasKey reports whether one process can send another datagrams.
func (p *Processor) hasKey(from, to *Machine) bool {
	l := p.links[[2]*Machine{from, to}]
	return l != nil && l.from == from.Process && l.to == to.Process && l.up
}

// holds reports whether a message between a member and another process must wait for a handshake, and then sends it later. Datagrams
// wait too, since the handshake makes their key.
func (p *Processor) holds(from, to *Machine, send func()) bool {
	w, ends := p.machine.World, [2]*Machine{from, to}
	if _, isCore := from.Process.(Core); !isCore {
		return false
	}
	if _, isCore := to.Process.(Core); !isCore {
		return false
	}
	l := p.links[ends]
	if l == nil || l.from != from.Process || l.to != to.Process {
		l = &securedLink{from: from.Process, to: to.Process}
		p.links[ends] = l
		s := handshakes
		if from.Drive != nil && to.Drive != nil {
			s = membersLinks
		}
		p.add(s, func() {
			p.charge("handshakes", handshakeCost)
			l.up = true
			for _, send := range l.held {
				send()
			}
			l.held = nil
		})
	}
	if sent := w.now; !l.up {
		l.held = append(l.held, func() {
			if w.now-sent < linkWait {
				send()
			}
		})
	}
	return !l.up
}
