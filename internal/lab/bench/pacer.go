package bench

import (
	"sync/atomic"
	"time"
)

const (
	// pacerRate is the most requests a second for one pacer, which may have to wake a thread for each.
	pacerRate = 60_000
	// minSleep caps the pacer's wake-ups, which cost more than the requests they start.
	minSleep = 50 * time.Microsecond
	// maxSleep is how soon the pacer notices that the load has stopped.
	maxSleep = 10 * time.Millisecond
	// maxInFlight bounds memory when the oracle stalls. A request that this limit delays is still timed from when it
	// was due.
	maxInFlight = 250_000
)

// transaction is a start request and a commit request. The commit waits for two events: its own due time, and the
// answer to the start. Whichever event comes second sends the commit.
type transaction struct {
	node      *node
	tenant    uint64
	commitDue time.Duration
	awaited   atomic.Int32
}

// pace starts every request when it is due, whether or not earlier ones have
// been answered, until the load's end.
func (l *Load) pace(arrivals *schedule, timer *timer) {
	defer timer.close()
	began, next := Now(), arrivals.next()
	var open []*transaction // Every transaction stays open equally long, so commits fall due in this order.
	for l.ctx.Err() == nil {
		due := began + next.at
		isCommit := len(open) > 0 && open[0].commitDue <= due
		if isCommit {
			due = open[0].commitDue
		}
		switch early := due - Now(); {
		case due >= time.Duration(l.end.Load()):
			return
		case early > 0 || l.inFlight.Load() >= maxInFlight:
			timer.sleep(min(max(early, minSleep), maxSleep))
		case isCommit:
			l.commitIfStarted(open[0])
			open = open[1:]
		default:
			joined := l.joinBacklog(l.nodes[next.client], next.tenant, due)
			if !joined {
				open = append(open, l.begin(next, due))
			}
			next = arrivals.next()
		}
	}
}

func (l *Load) begin(a arrival, due time.Duration) *transaction {
	t := &transaction{node: l.nodes[a.client], tenant: a.tenant, commitDue: due + l.workload.Hold}
	t.awaited.Store(2)
	l.running.Go(func() {
		start, err := l.call(t.node, t.tenant, due)
		if err == nil && t.awaited.Add(-1) == 0 {
			l.call(t.node, t.tenant, max(t.commitDue, start.Received))
		}
	})
	return t
}

func (l *Load) commitIfStarted(t *transaction) {
	if t.awaited.Add(-1) == 0 {
		l.running.Go(func() { l.call(t.node, t.tenant, t.commitDue) })
	}
}
