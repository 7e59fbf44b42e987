// Package fallback decides when the datagrams for a peer must also be sent on the TCP link to that peer, because UDP
// is not getting through. Start with Paths.
//
// Silence alone does not start the copies: the peer may be dead, paused or overloaded, and copies would only add to
// its load. Copies start when the peer sends a notice on the link, which shows that the peer is running and yet
// receives no datagrams from this process. A notice expires unless repeated, and the peer stops repeating it once a
// fresh datagram arrives: one that was sent after all the others that have arrived, and that the link has not
// overtaken by much.
//
// A process that is behind with its own sockets is another matter. Datagrams are then late, or lost, though they have arrived, and its
// own answers are late too. Copies would keep it behind for good, since a link costs more to read than a datagram. So it counts every
// datagram that it reads, however late, and it neither sends nor heeds a notice until the silence has lasted for behindSilence.
package fallback

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/flow"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// noticeInterval is how long a process waits for a datagram from a peer before sending a notice, and the time
	// between notices. Every urgent message but a reply is answered, or matched by a similar message from the peer, far sooner.
	noticeInterval = 250 * time.Millisecond
	// copyTime is how long datagrams are copied after a notice. The time allows for TCP having to retransmit the next
	// notice.
	copyTime = 4 * noticeInterval

	// A process is behind for copyTime after a datagram has waited in its socket for behindWait, or been dropped there.
	behindWait = noticeInterval / 4
	// behindSilence spans so many datagrams that a full socket seldom drops them all. It is no longer than copyTime, so that
	// the copies hardly pause if one datagram gets through a flood.
	behindSilence = copyTime

	forgetTime = time.Minute
	maxPaths   = 4 * ids.MaxServers
)

// Paths is what one process knows of the datagrams between it and its peers. The zero value is ready.
type Paths struct {
	peers map[ids.Address]*path

	backlog  Backlog
	behindAt clock.Instant // When the backlog last showed that the process is behind.
}

// Backlog is the state of the sockets on which a process receives its peers' datagrams.
type Backlog struct {
	Wait      time.Duration // Of the oldest datagram that is still unread.
	Overflows uint32        // Changes when a full socket drops a datagram.
}

// BacklogLife is how long a Backlog counts as current.
const BacklogLife = behindWait / 2

// NoteBacklog records the state of the process's own sockets. The other methods expect one that is current.
func (ps *Paths) NoteBacklog(now clock.Instant, b Backlog) {
	//plant:behind-asks-for-copies cond = false
	if b.Wait >= behindWait || b.Overflows != ps.backlog.Overflows {
		ps.behindAt = now
	}
	ps.backlog = b
}

func (ps *Paths) behind(now clock.Instant) bool { return ps.behindAt.Within(copyTime, now) }

// silenceLimit is how long a peer may go unheard before it is told so.
func (ps *Paths) silenceLimit(now clock.Instant) time.Duration {
	if ps.behind(now) {
		return behindSilence + ps.backlog.Wait
	}
	return noticeInterval
}

type path struct {
	serial         uint64        // Of the peer's last fresh datagram.
	linkSerial     uint64        // Of the last message on the peer's link.
	received       clock.Instant // When that datagram arrived.
	awaitedSince   clock.Instant // When the first datagram after that was sent to the peer. Zero if none was.
	noticeSent     clock.Instant // When the peer was last sent a notice.
	noticeReceived clock.Instant // When the last notice arrived that was heeded.
	noticesBegan   clock.Instant // When the peer's latest unbroken run of notices began,
	noticesEnded   clock.Instant // and when it last went on.
	keyless        clock.Instant // See NoteKeyless.
	rest           time.Duration // That the last renewal between the two announced.
	flow           flow.Flow
	tried          bool // A datagram has been sent since the last notice that was heeded. Otherwise the path has lost nothing.
}

// NoteSent records a datagram to a peer. The results say whether to copy the datagram to the link, and give a notice
// to send on the link, or nil. Silence means nothing after a datagram that ends an exchange: see EndsExchange.
func (ps *Paths) NoteSent(now clock.Instant, to ids.Address, endsExchange bool) (copied bool, notice *msg.Message) {
	p := ps.getOrCreatePath(to)
	p.tried = true
	copied = p.noticeReceived.Within(copyTime, now)
	//plant:reply-awaits-answer cond = false
	if endsExchange {
		return copied, nil
	}
	if p.awaitedSince == 0 {
		p.awaitedSince = now
	}
	if p.awaitedSince.Within(ps.silenceLimit(now), now) || p.noticeSent.Within(noticeInterval, now) {
		return copied, nil
	}
	// A peer that only answers notices gives them no more often than it is sent a datagram, which may be seldom.
	answered := p.noticeReceived > p.noticeSent
	p.noticeSent = now
	return copied || answered, &msg.Message{Unheard: &msg.Unheard{}}
}

// NoteKeyless records that a peer can get no datagram until a handshake has made a key. Neither side's
// silence says anything of the path then. When a fleet starts, handshakes take seconds, and copies would hold up the rest of them.
func (ps *Paths) NoteKeyless(now clock.Instant, to ids.Address) {
	p := ps.getOrCreatePath(to)
	p.keyless, p.awaitedSince = now, 0
}

// NoteReceived records a datagram from a peer. The serials of a peer's datagrams rise, so a late one or a copy shows
// itself, and proves nothing about the path now. They can fall when the peer restarts, so they are kept only for a time.
//
// A serial is also the time of sending, in nanoseconds. UDP that is far slower than the link counts as blocked.
func (ps *Paths) NoteReceived(now clock.Instant, from ids.Address, serial uint64) {
	p := ps.getOrCreatePath(from)
	if serial+uint64(noticeInterval) < p.linkSerial && !ps.behind(now) {
		return
	}
	if serial > p.serial || !p.received.Within(forgetTime, now) {
		p.serial, p.received, p.awaitedSince = serial, now, 0
	}
}

// NoteReceivedOnLink records a message on a peer's link.
func (ps *Paths) NoteReceivedOnLink(from ids.Address, serial uint64) {
	ps.getOrCreatePath(from).linkSerial = serial
}

// HandleNotice records a peer's notice, and returns a notice to send back, or nil. Without the reply, a process that
// only ever answers datagrams would never report that it receives none. A server that rests sends few, and a member that is
// too slow to answer them must not have it send copies.
func (ps *Paths) HandleNotice(now clock.Instant, from ids.Address, notice *msg.Unheard) *msg.Message {
	p := ps.getOrCreatePath(from)
	//plant:handshake-draws-copies cond = false
	if p.keyless.Within(p.rest+2*noticeInterval, now) {
		return nil
	}
	if !p.noticesEnded.Within(p.rest+2*noticeInterval, now) && !p.noticeReceived.Within(copyTime, now) {
		p.noticesBegan = now
	}
	p.noticesEnded = now
	if ps.behind(now) && p.noticesBegan.Within(behindSilence, now) {
		return nil
	}
	p.noticeReceived = now
	if p.tried {
		p.tried = false
		p.flow.Note(now, now, true)
	}
	if notice.Either || p.received.Within(p.rest+ps.silenceLimit(now), now) || p.noticeSent.Within(noticeInterval, now) {
		return nil
	}
	p.noticeSent = now
	return &msg.Message{Unheard: &msg.Unheard{Either: true}}
}

// NoteExchange takes in a message that goes to a peer or has come from one, if it says whether an earlier one was answered.
// Neither side can tell which way a loss was on, so both count it.
func (ps *Paths) NoteExchange(now clock.Instant, peer ids.Address, m *msg.Message) {
	switch {
	case m.Renew != nil:
		p := ps.getOrCreatePath(peer)
		p.flow.Note(now, now, m.Renew.Missed)
		p.rest = min(max(m.Renew.Idleness.Rest, 0), lease.Rest)
	case len(m.Requests) > 0:
		ps.getOrCreatePath(peer).flow.Note(now, now, m.Requests[0].Repeat)
	}
}

// Port returns the source port for datagrams to a peer.
func (ps *Paths) Port(to ids.Address) flow.Port { return ps.getOrCreatePath(to).flow.Port() }

// Copying is the number of peers whose datagrams go on their links too.
func (ps *Paths) Copying(now clock.Instant) (peers int) {
	for _, p := range ps.peers {
		if p.noticeReceived.Within(copyTime, now) {
			peers++
		}
	}
	return peers
}

func (ps *Paths) getOrCreatePath(peer ids.Address) *path {
	if ps.peers[peer] == nil {
		if ps.peers == nil || len(ps.peers) >= maxPaths { // Most of these must be out of use, and notices are repeated.
			ps.peers = map[ids.Address]*path{}
		}
		ps.peers[peer] = new(path)
	}
	return ps.peers[peer]
}
