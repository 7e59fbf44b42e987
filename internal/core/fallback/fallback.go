// Package fallback decides when what goes to a peer as a datagram must go on its link as well.
//
// Silence alone decides nothing: the peer may be dead, paused or overloaded, and copies would only
// add to its troubles. It takes the peer's own word, on the link, that it runs and yet gets no
// datagram from us. That word expires unless it is repeated, and one datagram stops the repeats.
package fallback

import (
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// noticeInterval is how long a peer's datagrams are awaited before it is told, and between tellings.
	// Every urgent message has an answer, or a like one from the other side, far sooner.
	noticeInterval = 250 * time.Millisecond
	// copyTime is how long a peer's word holds. It outlasts a retransmission of the next.
	copyTime = 4 * noticeInterval

	forgetTime = time.Minute
	maxPaths   = 4 * ids.MaxServers
)

// Paths is what one process knows of the datagrams between it and its peers. The zero value is ready.
type Paths struct {
	peers map[ids.Address]*path
	swept clock.Instant
}

type path struct {
	received   clock.Instant // The peer's last datagram.
	awaitedSince clock.Instant // Our first since then.
	noticeSent    clock.Instant // When we last said that we get none.
	noticeReceived  clock.Instant // When it last said so.
}

// NoteSent notes a datagram to a peer. It returns whether to copy it to the link, and a notice to send there, or nil.
func (ps *Paths) NoteSent(now clock.Instant, to ids.Address) (copied bool, notice *msg.Message) {
	p := ps.getOrCreatePath(now, to)
	if p.awaitedSince == 0 {
		p.awaitedSince = now
	}
	if !p.awaitedSince.Within(noticeInterval, now) && p.noticeSent.TryReset(noticeInterval, now) {
		notice = &msg.Message{Unheard: &msg.Unheard{}}
	}
	return p.noticeReceived.Within(copyTime, now), notice
}

// NoteReceived notes a datagram from a peer.
func (ps *Paths) NoteReceived(now clock.Instant, from ids.Address) {
	p := ps.getOrCreatePath(now, from)
	p.received, p.awaitedSince = now, 0
}

// HandleNotice takes a peer's notice, and returns one to send back, or nil. A process that
// only ever answers would not otherwise know that it has been missing the questions.
func (ps *Paths) HandleNotice(now clock.Instant, from ids.Address, notice *msg.Unheard) *msg.Message {
	p := ps.getOrCreatePath(now, from)
	p.noticeReceived = now
	if notice.Either || p.received.Within(noticeInterval, now) || !p.noticeSent.TryReset(noticeInterval, now) {
		return nil
	}
	return &msg.Message{Unheard: &msg.Unheard{Either: true}}
}

// Copying is the number of peers whose datagrams go on their links too.
func (ps *Paths) Copying(now clock.Instant) (peers int) {
	for _, p := range ps.peers {
		if p.noticeReceived.Within(copyTime, now) {
			peers++
		}
	}
	return peers
}

func (ps *Paths) getOrCreatePath(now clock.Instant, peer ids.Address) *path {
	if p := ps.peers[peer]; p != nil {
		return p
	}
	if ps.peers == nil {
		ps.peers = map[ids.Address]*path{}
	}
	if ps.swept.TryReset(forgetTime, now) {
		maps.DeleteFunc(ps.peers, func(_ ids.Address, p *path) bool {
			return !max(p.received, p.awaitedSince, p.noticeSent, p.noticeReceived).Within(forgetTime, now)
		})
	}
	p := new(path)
	if len(ps.peers) < maxPaths {
		ps.peers[peer] = p
	}
	return p
}
