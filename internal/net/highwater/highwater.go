package highwater

import (
	"sync"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// generationSize bounds the memory. A mark is kept until at least so many other tenants have been served after its own.
const generationSize = 1 << 18

// Mark is a timestamp that has been returned.
type Mark struct {
	Value stamp.Timestamp
	// Asked is a moment before Value was asked for. So Value is above all that the tenant had received by then.
	Asked clock.Instant
	// Revocations is how many the client had heard of by then, in the Cell that gave Value. After a further one, Value may be a thief's.
	Revocations uint32
	Cell        uint16
	// Ahead says that the tenant has since been seen to go back, so that Value is not safe to read at.
	Ahead bool
}

// Marks holds the marks of the tenants that were served last. It is safe for concurrent use, and the zero value is empty.
type Marks struct {
	mu           sync.Mutex
	newer, older map[ids.TenantID]Mark
}

// Get returns a tenant's mark, or zero.
func (m *Marks) Get(tenant ids.TenantID) Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.get(tenant)
}

func (m *Marks) get(tenant ids.TenantID) Mark {
	if mark, found := m.newer[tenant]; found {
		return mark
	}
	return m.older[tenant]
}

// Put records the mark of a call that found another when it began. Calls that overlap end in any order, so the new
// mark replaces only a lower one, or the very one that the call found.
func (m *Marks) Put(tenant ids.TenantID, found, mark Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if present := m.get(tenant); present != found && present.Value > mark.Value {
		mark = present
	}
	if m.newer == nil || len(m.newer) >= generationSize {
		m.older, m.newer = m.newer, map[ids.TenantID]Mark{}
	}
	m.newer[tenant] = mark
}
