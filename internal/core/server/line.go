package server

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// maxRelays is how many may be out to one process. Relays share a socket with its lease's grants,
// and are not shed, so an overloaded primary's clients must not be able to flood it through us.
const maxRelays = 128

// line is the requests that wait to be relayed to one process. Tenants take turns, and one turn is for
// all of a tenant's requests: the longer the line, the more a relay does. A tenant keeps its place
// though a request expires, so that its retry does not start from the back.
type line struct {
	out     int            // Relays that have not ended.
	tenants []ids.TenantID // The keys of waiting, in the order of their turns.
	waiting map[ids.TenantID][]*pending
}

func (l *line) empty() bool { return l.out == 0 && len(l.tenants) == 0 }

func (l *line) join(p *pending) {
	held, placed := l.waiting[p.Tenant]
	if !placed {
		l.tenants = append(l.tenants, p.Tenant)
	}
	for len(held) > 0 && held[0].answered {
		held = held[1:]
	}
	l.waiting[p.Tenant], p.lined = append(held, p), true
}

// next takes the requests for one more relay. It returns nil if there are none, or there is no room.
// It touches only the requests that leave the line, so a long line makes no relay dearer.
func (l *line) next() []*pending {
	for l.out < maxRelays && len(l.tenants) > 0 {
		tenant := l.tenants[0]
		l.tenants = l.tenants[1:]
		taken, rest := takeFitting(l.waiting[tenant])
		if len(rest) > 0 {
			l.tenants, l.waiting[tenant] = append(l.tenants, tenant), rest
		} else {
			delete(l.waiting, tenant)
		}
		if len(taken) > 0 {
			l.out++
			return taken
		}
	}
	return nil
}

// takeFitting splits off as many of the first requests as one relay can ask for. It drops those already answered.
func takeFitting(held []*pending) (taken, rest []*pending) {
	var count uint32
	for i, p := range held {
		if p.answered {
			continue
		}
		if count+p.Count > stamp.MaxCount {
			return taken, held[i:]
		}
		count += p.Count
		taken = append(taken, p)
	}
	return taken, nil
}
