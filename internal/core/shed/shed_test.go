package shed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A model of one socket, with the costs that a real one has.
const (
	readCost   = 500 * time.Nanosecond
	answerCost = 4500 * time.Nanosecond
	capacity   = float64(time.Second / (readCost + answerCost))
	queueLimit = 2500
	batchSize  = 64

	flooder = ids.TenantID(1)
)

type socket struct {
	Shedder
	now     clock.Instant
	queue   []ids.TenantID
	random  *rand.Rand
	shed    int
	senders uint64 // If not zero, each request comes from any of so many.
}

type tally struct{ asked, served float64 }

// run offers a second of load, as multiples of the capacity, from one tenant and from a thousand others.
func (s *socket) run(flood, others float64) (flooding, rest tally) {
	of := func(tenant ids.TenantID) *tally {
		if tenant == flooder {
			return &flooding
		}
		return &rest
	}
	for next, end := s.now, s.now.Add(time.Second); s.now < end; {
		for ; next <= s.now; next = next.Add(time.Duration(s.random.ExpFloat64() / capacity / (flood + others) * 1e9)) {
			tenant := flooder
			if s.random.Float64()*(flood+others) >= flood {
				tenant += 1 + ids.TenantID(s.random.IntN(1000))
			}
			of(tenant).asked++
			if len(s.queue) < queueLimit {
				s.queue = append(s.queue, tenant)
			} else if s.senders > 0 {
				s.NoteOverflow()
			}
		}
		batch := s.queue[:min(len(s.queue), batchSize)]
		s.queue = s.queue[len(batch):]
		for _, tenant := range batch {
			s.now = s.now.Add(readCost)
			if s.admit(tenant) {
				s.now = s.now.Add(answerCost)
				of(tenant).served++
			} else {
				s.shed++
			}
		}
		s.NoteRead(s.now, len(batch) == batchSize)
		if len(batch) == 0 {
			s.now = next
		}
	}
	return flooding, rest
}

func (s *socket) admit(tenant ids.TenantID) bool {
	if s.senders == 0 {
		return s.Admit(tenant)
	}
	return s.AdmitFrom(s.random.Uint64N(s.senders), tenant)
}

func newSocket() *socket { return &socket{now: 1, random: rand.New(rand.NewPCG(1, 2))} }

func TestOneTenantsFloodDoesNotCostItsNeighbours(t *testing.T) {
	s := newSocket()
	s.run(2, 0.3)
	flooding, rest := s.run(2, 0.3)
	if rest.served < 0.99*rest.asked || flooding.served == 0 {
		t.Errorf("the flood got %+v and its neighbours %+v", flooding, rest)
	}
}

func TestOverloadFromAllIsStillServedAndLeavesNoTrace(t *testing.T) {
	s := newSocket()
	if _, all := s.run(0, 2); all.served < 0.8*capacity {
		t.Errorf("served %.0f of a capacity of %.0f", all.served, capacity)
	}
	s.run(0, 0.9)
	if _, all := s.run(0, 0.9); all.served < 0.999*all.asked || s.share != 0 {
		t.Errorf("after the overload: %+v, with share %v", all, s.share)
	}
}

func TestBacklogOfAStallIsServedInFull(t *testing.T) {
	s := newSocket()
	s.run(0.2, 0.2)
	for range queueLimit / 2 {
		s.queue = append(s.queue, flooder)
	}
	s.now = s.now.Add(100 * time.Millisecond)
	s.run(0.2, 0.2)
	if s.shed != 0 {
		t.Errorf("shed %d requests", s.shed)
	}
}

func TestMoreThanCanEvenBeReadStillLeavesSomeServed(t *testing.T) {
	s := newSocket()
	if flooding, rest := s.run(12, 0.3); flooding.served+rest.served < 0.3*capacity {
		t.Errorf("of a capacity of %.0f, the flood got %+v and its neighbours %+v", capacity, flooding, rest)
	}
}
