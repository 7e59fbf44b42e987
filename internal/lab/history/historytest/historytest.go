// Package historytest lets tests compare the project's checkers with Porcupine, a
// linearizability checker written elsewhere. Only tests import it.
package historytest

import (
	"math"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerline/tso/internal/lab/history"
)

// Clients and tenants are numbered below these limits, which are small so that calls meet often.
const (
	Clients = 3
	tenants = 3
)

// lowest holds, for each tenant, the lowest value that it may still be given. That can be 2^64, hence big.Int.
type lowest [tenants]big.Int

// oracle is what a timestamp oracle does when its calls come one at a time: it gives each tenant rising values.
var oracle = porcupine.Model{
	Init: func() any { return new(lowest) },
	Step: func(state, _, output any) (bool, any) {
		before, call := state.(*lowest), output.(history.Call)
		if call.Outcome != history.Issued {
			return true, before
		}
		first := new(big.Int).SetUint64(call.First)
		after := *before
		after[call.Tenant] = *new(big.Int).Add(first, big.NewInt(int64(call.Count)))
		return first.Cmp(&before[call.Tenant]) >= 0, &after
	},
	Equal: func(a, b any) bool {
		for tenant := range tenants {
			if a.(*lowest)[tenant].Cmp(&b.(*lowest)[tenant]) != 0 {
				return false
			}
		}
		return true
	},
}

// Linearizable reports whether Porcupine finds an order of the calls that agrees
// with their times, and in which an oracle could have answered them one at a time.
func Linearizable(calls []history.Call) bool {
	var operations []porcupine.Operation
	for _, call := range calls {
		operations = append(operations, porcupine.Operation{Call: int64(call.Sent), Return: int64(call.Received), Output: call})
	}
	return porcupine.CheckOperations(oracle, operations)
}

// Random returns a short history, which is broken about half the time. Its times are
// multiples of tick from 0 to 20 ticks, so many of them are equal.
func Random(seed uint64, tick time.Duration) []history.Call {
	random := rand.New(rand.NewPCG(seed, 0))
	calls := honest(random, tick)
	for range random.IntN(5) {
		damage(random, &calls[random.IntN(len(calls))], &calls[random.IntN(len(calls))])
	}
	random.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	return calls
}

// honest returns the history of an oracle that takes each value at some instant inside its call.
func honest(random *rand.Rand, tick time.Duration) []history.Call {
	const maxCalls, maxCount, maxTicks = 12, 3, 4
	// Values begin at 0, cross 2^63 or come near 2^64, where a careless comparison would go wrong.
	start := []uint64{0, math.MaxInt64 - 5, math.MaxUint64 - (maxCalls+2)*(maxCount+1)}[random.IntN(3)]
	calls, used := make([]history.Call, 2+random.IntN(maxCalls-1)), [tenants]uint64{}
	tenantsInUse, instant := 1+random.Uint64N(tenants), maxTicks
	for i := range calls {
		tenant, count := random.Uint64N(tenantsInUse), 1+random.Uint32N(maxCount)
		instant += random.IntN(2)
		sent, received := instant-random.IntN(1+random.IntN(maxTicks)), instant+random.IntN(1+random.IntN(maxTicks))
		calls[i] = history.Call{
			Client: random.Uint32N(Clients), Tenant: tenant, First: start + used[tenant], Count: count,
			Sent: time.Duration(sent) * tick, Received: time.Duration(received) * tick,
		}
		calls[i].Due = calls[i].Sent - time.Duration(random.IntN(2))*tick
		used[tenant] += uint64(count) + random.Uint64N(2)
	}
	return calls
}

// damage changes a call, which may or may not break the history.
func damage(random *rand.Rand, call, other *history.Call) {
	switch random.IntN(6) {
	case 0: // A duplicate.
		call.Tenant, call.First = other.Tenant, other.First
	case 1: // A range that begins with another's last value.
		call.Tenant, call.First = other.Tenant, min(other.First+uint64(other.Count)-1, math.MaxUint64-8)
	case 2: // A reversal.
		call.Due, call.Sent, call.Received, other.Due, other.Sent, other.Received = other.Due, other.Sent, other.Received, call.Due, call.Sent, call.Received
	case 3: // A call that begins just as another ends.
		call.Sent, call.Received = other.Received, max(call.Received, other.Received)
		call.Due = min(call.Due, call.Sent)
	case 4: // A value that was meant for another tenant.
		call.Tenant = other.Tenant
	case 5: // A call with no answer, whose value means nothing.
		call.Outcome, call.First = []history.Outcome{history.GaveUp, history.Unknown, history.Failed}[random.IntN(3)], other.First
	}
}
