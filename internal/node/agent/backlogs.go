package agent

import "sync"

// backlogs counts the calls that wait, for each connection or each tenant.
type backlogs[Key comparable] struct {
	mu      sync.Mutex
	waiting map[Key]int // No count is zero.
}

// add changes a count, and returns the count before.
func (b *backlogs[Key]) add(key Key, change int) (before int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[Key]int{}
	}
	before = b.waiting[key]
	b.waiting[key] += change
	if before+change == 0 {
		delete(b.waiting, key)
	}
	return before
}
