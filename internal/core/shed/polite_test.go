package shed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// crowd is a reader whose queue never empties, with 8,000 clients that each ask now and then. Tenant 1 is by far the most popular.
type crowd struct {
	overloaded
	random *rand.Rand
}

func newCrowd() *crowd { return &crowd{random: rand.New(rand.NewPCG(1, 2))} }

// run passes some time, in each interval of which the clients make 500 requests, and each of some floods makes 100 for tenant 2.
// It returns the parts of each that were shed.
func (c *crowd) run(d time.Duration, floods int) (ofClients, ofFloods float64) {
	const clients, requests, perFlood = 8000, 500, 100
	intervals := float64(d / interval)
	for range d / interval {
		for i := range requests {
			tenant := ids.TenantID(1)
			if i%4 == 0 {
				tenant = 3 + ids.TenantID(c.random.IntN(1000))
			}
			if !c.AdmitFrom(c.random.Uint64N(clients), tenant) {
				ofClients += 1 / (requests * intervals)
			}
			if flood := i % (requests / perFlood); flood < floods && !c.AdmitFrom(uint64(clients+flood), 2) {
				ofFloods += 1 / (float64(floods) * perFlood * intervals)
			}
			if i%batchSize == 0 {
				c.NoteRead(c.now, true)
			}
		}
		c.now = c.now.Add(interval)
	}
	return ofClients, ofFloods
}

func TestPopularTenantOfManyClientsIsNotShed(t *testing.T) {
	if shed, _ := newCrowd().run(10*time.Second, 0); shed > 0 {
		t.Errorf("%.0f%% of the clients' requests were shed", 100*shed)
	}
}

func TestSheddingEndsWithTheFloodThoughTheQueueStillStands(t *testing.T) {
	c := newCrowd()
	if _, shed := c.run(time.Second, 5); shed < 0.8 {
		t.Errorf("only %.0f%% of a flood from five senders was shed", 100*shed)
	}
	c.run(500*time.Millisecond, 0)
	if shed, _ := c.run(time.Second, 0); shed > 0 {
		t.Errorf("%.0f%% of the clients' requests were shed after the flood", 100*shed)
	}
}

func TestFloodThatPausesForAMomentGetsNoNewGrace(t *testing.T) {
	var o overloaded
	for range 100 {
		o.read(1, 1, 1000)
	}
	o.read(2, 10, 1)
	if served := o.read(1, 1, 1000); served > 200 {
		t.Errorf("%d of the flood's 1,000 requests were served", served)
	}
}

// No sender stands out among thousands, so only the socket's overflows show that flood, and they cost the neighbours a little.
func TestOneTenantsFloodIsShedHoweverManySendIt(t *testing.T) {
	for senders, spared := range map[uint64]float64{1: 0.99, 100: 0.99, 10000: 0.9} {
		s := newSocket()
		s.senders = senders
		s.run(2, 0.3)
		if flooding, rest := s.run(2, 0.3); rest.served < spared*rest.asked || flooding.served == 0 {
			t.Errorf("a flood from %d senders got %+v and its neighbours %+v", senders, flooding, rest)
		}
	}
}
