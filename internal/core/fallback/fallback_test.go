package fallback

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

const renewalInterval = 40 * time.Millisecond

// end is a process with one peer.
type end struct {
	Paths
	peer   *end
	loss   float64 // Of the datagrams that it sends.
	paused bool

	copies, notices int
}

// pair is a server that renews, and a member that answers whatever reaches it.
type pair struct {
	server, member *end
	now            clock.Instant
	random         *rand.Rand
}

const other ids.Address = "other"

func newPair() *pair {
	p := &pair{server: new(end), member: new(end), now: 1, random: rand.New(rand.NewPCG(1, 2))}
	p.server.peer, p.member.peer = p.member, p.server
	return p
}

// renewFor returns how many renewals were sent, and how many of them answered.
func (p *pair) renewFor(d time.Duration) (sent, answered int) {
	p.server.copies, p.server.notices, p.member.copies, p.member.notices = 0, 0, 0, 0
	for end := p.now.Add(d); p.now < end; p.now = p.now.Add(renewalInterval) {
		sent++
		if p.post(p.server) && p.post(p.member) {
			answered++
		}
	}
	return sent, answered
}

func (p *pair) post(from *end) (arrived bool) {
	copied, notice := from.NoteSent(p.now, other, false)
	p.tell(from, notice)
	if copied {
		from.copies++
	}
	if from.peer.paused || p.random.Float64() < from.loss {
		return copied && !from.peer.paused
	}
	from.peer.NoteReceived(p.now, other, uint64(p.now))
	return true
}

func (p *pair) tell(from *end, notice *msg.Message) {
	if notice == nil {
		return
	}
	from.notices++
	if !from.peer.paused {
		p.tell(from.peer, from.peer.HandleNotice(p.now, other, notice.Unheard))
	}
}

func (p *pair) extra() int {
	return p.server.copies + p.server.notices + p.member.copies + p.member.notices
}

func TestRenewalsGetThroughWhicheverWayDatagramsAreBlocked(t *testing.T) {
	for scenario, loss := range map[string][2]float64{"renewals": {1, 0}, "grants": {0, 1}, "both": {1, 1}} {
		p := newPair()
		p.renewFor(time.Minute)
		if p.extra() != 0 {
			t.Fatalf("%d messages went on the links of a sound path", p.extra())
		}

		p.server.loss, p.member.loss = loss[0], loss[1]
		p.renewFor(2 * noticeInterval)
		if sent, answered := p.renewFor(time.Minute); answered != sent {
			t.Errorf("with %s blocked, %d of %d renewals were answered", scenario, answered, sent)
		}

		p.server.loss, p.member.loss = 0, 0
		p.renewFor(copyTime + noticeInterval)
		p.renewFor(time.Minute)
		if p.extra() != 0 {
			t.Errorf("once %s passed again, %d messages still went on the links", scenario, p.extra())
		}
	}
}

func TestPeerThatIsNotRunningIsSentNoCopies(t *testing.T) {
	p := newPair()
	p.member.paused = true
	p.renewFor(time.Minute)
	if most := int(time.Minute / noticeInterval); p.server.copies != 0 || p.server.notices > most {
		t.Errorf("it was sent %d copies and %d notices; want none, and at most %d", p.server.copies, p.server.notices, most)
	}
}

func TestOrdinaryLossIsLeftToDatagrams(t *testing.T) {
	p := newPair()
	p.server.loss, p.member.loss = 0.1, 0.1
	if sent, _ := p.renewFor(time.Hour); p.extra() > sent/100 {
		t.Errorf("at 10%% loss, %d renewals put %d messages on the links", sent, p.extra())
	}
}

func TestNoticesDoNotAnswerEachOtherForEver(t *testing.T) {
	var a, b Paths
	slow := clock.Instant(time.Second)
	answer := b.HandleNotice(slow, other, &msg.Unheard{})
	if again := a.HandleNotice(2*slow, other, answer.Unheard); again != nil {
		t.Errorf("the answer to a notice was answered with %+v", again.Unheard)
	}
}

func TestRestingServerSendsNoCopiesToAMemberThatHearsItButIsSlowToAnswer(t *testing.T) {
	p := newPair()
	for range 10 {
		p.post(p.server)
		p.member.NoteExchange(p.now, other, &msg.Message{Renew: &msg.Renew{Idleness: msg.Idleness{Rest: lease.Rest}}})
		p.now = p.now.Add(lease.Rest + renewalInterval)
	}
	if p.server.copies > 0 {
		t.Errorf("it sent %d copies", p.server.copies)
	}
}

func TestServersThatSeldomForwardToEachOtherSendNoNotices(t *testing.T) {
	request, reply := &msg.Message{Requests: make([]wire.Request, 1)}, &msg.Message{Replies: make([]wire.Reply, 1)}
	asker, primary := new(Paths), new(Paths)
	for now := clock.Instant(1); now < clock.Instant(time.Minute); now = now.Add(time.Second) {
		_, first := asker.NoteSent(now, other, EndsExchange(request))
		primary.NoteReceived(now, other, uint64(now))
		_, second := primary.NoteSent(now, other, EndsExchange(reply))
		asker.NoteReceived(now, other, uint64(now))
		if first != nil || second != nil {
			t.Fatalf("a notice was sent after %v, though every request was answered at once", now.Sub(1))
		}
		asker, primary = primary, asker
	}
}
