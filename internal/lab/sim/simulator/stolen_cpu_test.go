package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
)

// tunnelShape is like the peak on shared machines: each client asks each of many servers six times a second.
var tunnelShape = shape{sim.Size{Servers: 12, Groups: 240, Tenants: 2400, Clients: 160}, 0, sim.Milli / 2, 75, 75, true}

// stolenCPU puts each server behind a link that is 70% busy and queues so long. Every second, one link loses 20 to 60% of its speed
// for 2 s. An echo takes the same paths.
func (b *trial) stolenCPU(queue time.Duration) {
	const length = 10 * time.Second
	b.beginInTunnels()
	usual := sim.Capacity{Messages: b.messagesAt(0.7), Queue: queue}
	for i, m := range sim.Shuffled(b.Rand, b.Servers) {
		m.Limit(usual)
		if at := time.Duration(1+i) * time.Second; at < length {
			slow := usual
			slow.Messages = usual.Messages * (80 - 10*(i%5)) / 100
			b.After(at, func() { m.Limit(slow) })
			b.After(at+2*time.Second, func() { m.Limit(usual) })
		}
	}
	b.offer(time.Second, 1)
	var echoes []time.Duration
	for range 10 * b.rate * len(b.Clients) / 40 {
		b.After(b.upTo(length), func() {
			sim.Pick(b.Rand, b.Clients...).Echo(sim.Pick(b.Rand, b.Servers...), 200*sim.Milli, func(wait time.Duration) { echoes = append(echoes, wait) })
		})
	}
	packets := b.packets
	calls := b.offer(length, 1)
	b.score("packets/call", float64(b.packets-packets)/float64(len(calls)))
	b.offer(1500*sim.Milli, 1)
	var longest float64
	for second := range slices.Chunk(calls, len(calls)/10+1) {
		longest += b.quantile(second, 1) / 10
	}
	b.score("a second's longest ms", longest)
	slices.Sort(echoes)
	for _, q := range []float64{0.5, 0.99, 0.999, 1} {
		b.scoreWait(fmt.Sprintf("p%g ms", 100*q), calls, q)
		b.score(fmt.Sprintf("the echo's p%g", 100*q), quantileOf(echoes, q))
	}
	b.score("failovers", float64(b.Catalog().History.Failovers))
}

// stolenCPUEverywhere gives no server a queue. But members and clients are often late, which must not pass for one.
func (b *trial) stolenCPUEverywhere() {
	const length = 6 * time.Second
	b.beginInTunnels()
	for _, host := range slices.Concat(b.Members, b.Clients[:len(b.Clients)/4]) {
		for at := b.upTo(time.Second); at < length; at += b.Between(300*sim.Milli, time.Second) {
			b.After(at, func() {
				b.After(b.Between(50*sim.Milli, 250*sim.Milli), b.Disturb(b.Servers, []*sim.Machine{host}, sim.Noise{Lag: b.Between(20*sim.Milli, 100*sim.Milli)}))
			})
		}
	}
	calls := b.offer(length, 1)
	b.offer(time.Second, 1)
	for _, q := range []float64{0.5, 0.99, 0.999, 1} {
		b.scoreWait(fmt.Sprintf("p%g ms", 100*q), calls, q)
	}
}

func (b *trial) beginInTunnels() {
	b.begin(tunnelShape)
	b.DisturbBoth(b.Clients, b.Servers, sim.Noise{Lag: 4 * sim.Milli, Late: 1, Delay: 25 * sim.Milli})
	b.DisturbBoth(b.Servers, b.Members, sim.Noise{Lag: 3 * sim.Milli, Late: 1, Delay: 10 * sim.Milli})
	b.offer(2*time.Second, 1)
}
