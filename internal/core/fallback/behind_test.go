package fallback

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// fleet is some servers that renew, and one member whose CPU they keep 80% busy. As in a real member, a message on a link costs
// more than a datagram, and the links' many goroutines get most of the CPU if they want it.
type fleet struct {
	servers []*fleetServer
	member  Paths
	now     clock.Instant
	random  *rand.Rand

	socket, links []renewal // What the member has yet to read.
	socketSize    int
	overflows     uint32
	saved         float64 // CPU, in datagrams.

	copies int // By the member and the servers.
}

type fleetServer struct {
	Paths
	address       ids.Address
	blocked       bool // No datagram passes, either way.
	due, answered clock.Instant
}

// renewal is a server's message, which on a link may be a notice instead.
type renewal struct {
	from   *fleetServer
	sent   clock.Instant
	notice *msg.Message
}

const linkCost, linksShare, usualLoad = 3, 0.75, 0.8

func newFleet(servers, socketSize int) *fleet {
	f := &fleet{now: 1, socketSize: socketSize, random: rand.New(rand.NewPCG(1, 2))}
	for i := range servers {
		f.servers = append(f.servers, &fleetServer{address: ids.Address(fmt.Sprint(i)), due: clock.Instant(f.random.Int64N(int64(renewalInterval)))})
	}
	return f
}

// run gives the member a part of its usual CPU for a time, and returns how many datagrams were copied to links.
func (f *fleet) run(d time.Duration, cpu float64) (copies int) {
	f.copies = 0
	perStep := float64(len(f.servers)) * float64(time.Millisecond) / float64(renewalInterval)
	for end := f.now.Add(d); f.now < end; f.now = f.now.Add(time.Millisecond) {
		for i, first := 0, f.random.IntN(len(f.servers)); i < len(f.servers); i++ { // A full socket favours nobody.
			if s := f.servers[(first+i)%len(f.servers)]; s.due <= f.now {
				s.due = s.due.Add(renewalInterval*3/4 + time.Duration(f.random.Int64N(int64(renewalInterval/2))))
				f.renew(s)
			}
		}
		f.work(cpu * perStep / usualLoad)
	}
	return f.copies
}

func (f *fleet) renew(s *fleetServer) {
	copied, notice := s.NoteSent(f.now, other, false)
	f.sendNotice(s, notice)
	if copied {
		f.copies++
		f.links = append(f.links, renewal{s, f.now, nil})
	}
	switch {
	case s.blocked:
	case len(f.socket) < f.socketSize:
		f.socket = append(f.socket, renewal{s, f.now, nil})
	default:
		f.overflows++
	}
}

func (f *fleet) sendNotice(from *fleetServer, notice *msg.Message) {
	if notice != nil {
		f.links = append(f.links, renewal{from, f.now, notice})
	}
}

// work has the member read as much as some CPU allows.
func (f *fleet) work(cpu float64) {
	if cpu == 0 {
		return
	}
	backlog := Backlog{Overflows: f.overflows}
	if len(f.socket) > 0 {
		backlog.Wait = f.now.Sub(f.socket[0].sent)
	}
	f.member.NoteBacklog(f.now, backlog)
	for f.saved = min(f.saved, linkCost) + cpu; f.saved > 0 && len(f.socket)+len(f.links) > 0; {
		if len(f.socket) == 0 || len(f.links) > 0 && f.random.Float64() < linksShare/(linksShare+(1-linksShare)*linkCost) {
			f.readLink()
			f.saved -= linkCost
		} else {
			r := f.socket[0]
			f.socket, f.saved = f.socket[1:], f.saved-1
			f.member.NoteReceived(f.now, r.from.address, uint64(r.sent))
			f.answer(r.from)
		}
	}
}

func (f *fleet) readLink() {
	r := f.links[0]
	f.links = f.links[1:]
	f.member.NoteReceivedOnLink(r.from.address, uint64(r.sent))
	if r.notice == nil {
		f.answer(r.from)
	} else {
		f.tell(r.from, f.member.HandleNotice(f.now, r.from.address, r.notice.Unheard))
	}
}

func (f *fleet) answer(s *fleetServer) {
	copied, notice := f.member.NoteSent(f.now, s.address, false)
	f.tell(s, notice)
	if !s.blocked {
		s.NoteReceived(f.now, other, uint64(f.now))
	}
	if copied {
		f.copies++
		f.saved--
	}
	if copied || !s.blocked {
		s.answered = f.now
	}
}

func (f *fleet) tell(s *fleetServer, notice *msg.Message) {
	if notice != nil {
		f.sendNotice(s, s.HandleNotice(f.now, other, notice.Unheard))
	}
}

func TestMemberThatHasFallenBehindDrawsNoLastingCopies(t *testing.T) {
	for _, servers := range []int{30, 300, 1000} {
		for _, socketSize := range []int{servers / 2, 5 * servers, 20 * servers} {
			for cause, cpu := range map[string]float64{"a pause": 0, "starvation": 0.3} {
				f := newFleet(servers, socketSize)
				f.run(time.Second, 1)
				f.run(3*time.Second, cpu)
				f.run(10*time.Second, 1)
				if copies := f.run(2*time.Second, 1); copies > 0 {
					t.Errorf("%d servers, a socket of %d: 10 s after %s, %d datagrams were copied in 2 s", servers, socketSize, cause, copies)
				}
			}
		}
	}
}

func TestMemberThatStaysBehindStillAnswersAServerWhoseUDPIsBlocked(t *testing.T) {
	f := newFleet(100, 1000)
	f.run(5*time.Second, 0.7)
	s := f.servers[0]
	s.blocked = true
	f.run(3*time.Second, 0.7)
	for range 20 {
		began := f.now
		f.run(noticeInterval, 0.7)
		if !f.member.behind(f.now) || s.answered < began {
			t.Fatalf("the member is behind: %t; it last answered the server %v ago", f.member.behind(f.now), f.now.Sub(s.answered))
		}
	}
	if copying := f.member.Copying(f.now); copying != 1 {
		t.Errorf("the member sends copies to %d servers; want only that one", copying)
	}
}
