package sim

import "time"

type event struct {
	at time.Duration
	do func()
}

// queue is a binary heap of events, the earliest first. It is not container/heap,
// whose interface would cost an allocation for each event.
type queue struct{ events []event }

func (q *queue) push(at time.Duration, do func()) {
	q.events = append(q.events, event{})
	i := len(q.events) - 1
	for ; i > 0 && q.events[(i-1)/2].at > at; i = (i - 1) / 2 {
		q.events[i] = q.events[(i-1)/2]
	}
	q.events[i] = event{at, do}
}

func (q *queue) pop() event {
	n := len(q.events) - 1
	first, last := q.events[0], q.events[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.events[child+1].at < q.events[child].at {
			child++
		}
		if last.at <= q.events[child].at {
			break
		}
		q.events[i] = q.events[child]
	}
	q.events[i], q.events[n] = last, event{}
	q.events = q.events[:n]
	return first
}
