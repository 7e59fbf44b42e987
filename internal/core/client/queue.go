package client

import "slices"

// queue holds tenants in the order of their turns, each at most once. Some may have nothing left to ask for.
type queue struct {
	tenants []*tenant // From head on.
	head    int
}

func (q *queue) len() int { return len(q.tenants) - q.head }

func (q *queue) front() *tenant { return q.tenants[q.head] }

func (q *queue) holds(t *tenant) bool { return slices.Contains(t.queuedAt, q) }

func (q *queue) push(t *tenant) {
	if !q.holds(t) {
		t.queuedAt, q.tenants = append(t.queuedAt, q), append(q.tenants, t)
	}
}

func (q *queue) pop() *tenant {
	t := q.front()
	t.queuedAt = slices.DeleteFunc(t.queuedAt, func(other *queue) bool { return other == q })
	q.head++
	if q.head >= q.len() {
		q.tenants, q.head = slices.Delete(q.tenants, 0, q.head), 0
	}
	return t
}
