package client

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// FuzzClientAgainstLiars answers a client's requests with replies of any shape. The client must not panic, and must
// be able to encode all that it sends.
func FuzzClientAgainstLiars(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := &trial{T: t, random: rand.New(rand.NewPCG(seed, 0))}
		now := clock.Instant(time.Hour)
		c := New(Config{
			Store: []ids.Address{"a", "b", "c"}, Rand: rand.New(rand.NewPCG(seed, 1)), DatagramBytes: choose(r, 0, 625, 1137),
			Forwarder: r.random.IntN(4) == 0, StreamsOnly: r.random.IntN(3) == 1,
		})
		address := func() ids.Address { return choose[ids.Address](r, "s0", "s0", "s1", "s2", "s3", "a", "b", "") }
		extreme := func() int64 { return choose[int64](r, 0, 1, -1, 1e7, 1e7, math.MaxInt64, math.MinInt64) }
		var asked []wire.Request
		var calls []*Call
		var revision ids.Revision
		route := func() (route wire.Route) {
			revision++
			route.Group, route.Seen = ids.GroupID(r.random.IntN(3)), ids.Position{Revision: choose(r, revision, revision, revision-1, 0, math.MaxUint64)}
			for range choose(r, 0, 0, 1, 2, 3, 3, 5) {
				route.Members = append(route.Members, address())
			}
			return route
		}
		flush := func() {
			c.Flush(now)
			for _, send := range c.Sends {
				wire.EncodeRequests(nil, send.Bytes, send.Requests...)
				asked = append(asked, send.Requests...)
			}
			c.Sends, c.Done = c.Sends[:0], c.Done[:0]
		}
		for range choose(r, 100, 2000) {
			switch step := r.random.IntN(20); {
			case step < 3:
				call := &Call{Tenant: ids.TenantID(1 + r.random.IntN(choose(r, 1, 3, 40))), Count: choose[uint32](r, 1, 1, stamp.MaxCount)}
				if c.config.Forwarder {
					call.OnlyPrimary = choose(r, true, false)
					c.Learn(now, call, route())
				}
				calls = append(calls, call)
				c.Begin(now, call)
			case step < 4 && calls != nil:
				c.Cancel(choose(r, calls...))
			case step < 5:
				c.Unreachable(now, address())
			case step < 8:
				end := now.Add(choose(r, ms, 10*ms, 60*ms, 300*ms, 3*time.Second))
				for ticks := 0; c.Deadline() <= end; ticks++ {
					if ticks > 1e6 {
						t.Fatal("the client's timers spin")
					}
					now = max(now, c.Deadline())
					c.Tick(now)
					flush()
				}
				now = end
			case asked != nil:
				request := asked[len(asked)-1-r.random.IntN(min(len(asked), choose(r, 1, 4, 50)))]
				c.Receive(now, &wire.Reply{
					ID: request.ID, Cluster: choose[ids.ClusterID](r, 0, 1, 1, 1, 1, 1, 1, 2),
					Verdict: choose(r, wire.Issued, wire.Redirected, wire.Verdict(r.random.IntN(10))), Reason: choose(r, 0, wire.Reason(r.random.IntN(14))),
					Membership: choose[uint8](r, 0, 0, 0, 1, 2), First: stamp.Timestamp(extreme()), Forwarded: choose(r, true, false), WasParked: choose(r, true, false),
					Held:  time.Duration(extreme()),
					Route: route(), Forwarder: choose(r, "", address()), RoomNeeded: choose(r, 0, 0, 0, 0, 4, 1020),
				}, c.config.StreamsOnly || r.random.IntN(4) == 0)
			}
			flush()
		}
	})
}
