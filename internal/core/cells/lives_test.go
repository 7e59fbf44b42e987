package cells_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// life gives three cells one command at a time, and lets each finish. Its IDs are created, advanced, deleted and moved anywhere, while
// cells are silent, restored from any backup, retired or lost.
type life struct {
	*world
	random  *rand.Rand
	backups map[*cell][]*catalog.Backup
	lives   map[ids.TenantID]bool // Whether a tenant must be served.
}

const lifeTenants = 3

func TestAnyLifeOfAnIDAcrossCellsKeepsItsOrder(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &life{newWorld(t, 0, 0, stamp.Second/2, 0).linkAll().compareAll(), rand.New(rand.NewPCG(seed, 2)), map[*cell][]*catalog.Backup{}, map[ids.TenantID]bool{}}
			for range 40 {
				l.step()
				l.compareAll()
				l.judge()
			}
		})
	}
}

func (l *life) step() {
	c, other := l.cells[l.random.IntN(len(l.cells))], l.cells[l.random.IntN(len(l.cells))]
	tenant := ids.TenantID(1 + l.random.IntN(lifeTenants))
	switch roll, has := l.random.IntN(100), c.Owners.Of(tenant) != 0; {
	case roll < 30 && !has:
		l.create(c, tenant, roll < 5 && l.holders(tenant) == "")
	case roll < 15 && has:
		l.note("%s advances %d", c.name, tenant)
		c.must(advance(tenant, l.highest[tenant]+hour))
	case roll < 45 && has:
		l.note("%s deletes %d", c.name, tenant)
		c.must(deletion(tenant))
		l.lives[tenant] = false
	case roll < 70 && has && other != c:
		l.note("%s offers %d to %s", c.name, tenant, other.name)
		c.must(offer(other.name, tenant))
	case roll >= 70 && roll < 85:
		l.note("%s takes backup %d", c.name, len(l.backups[c]))
		l.backups[c] = append(l.backups[c], c.backup())
	case roll >= 85 && roll < 96 && len(l.backups[c]) > 0:
		l.restore(c)
	case roll >= 96 && other != c:
		l.retire(c, other, roll%2 == 0)
	}
}

// create gives the --above that a refusal may ask for. Only an ID that no cell has may be forced past silent cells.
func (l *life) create(c *cell, tenant ids.TenantID, forced bool) {
	op, holders := create(tenant), l.holders(tenant)
	var silence error
	if forced {
		op.Force, silence = true, errors.New("down")
		clear(l.backups) // A forced create is no record, so an earlier backup could bring a namesake back.
	}
	err := c.createAsLeader(op, silence)
	for tries := 0; mentions(err, "--above") && tries < len(l.cells); tries++ {
		_, printed, _ := strings.Cut(err.Next, "give --above ")
		asked, _ := strconv.ParseUint(printed, 10, 64)
		op.To = max(l.highest[tenant]+1, stamp.Timestamp(asked))
		err = c.createAsLeader(op, silence)
	}
	l.note("%s creates %d, forced %v: %v", c.name, tenant, forced, err)
	l.lives[tenant] = l.lives[tenant] || err == nil
	if err != nil && holders == "" && !mentions(err, catalog.MovedProblem) {
		l.fail("cell %s refuses the free ID %d", c.name, tenant)
	}
}

// restore is told how far the cell's tenants may have been advanced, and not which.
func (l *life) restore(c *cell) {
	at := l.random.IntN(len(l.backups[c]))
	b, lead := l.backups[c][at], stamp.Timestamp(0)
	for tenant := range ids.TenantID(lifeTenants) {
		offset, _ := c.OffsetOf(tenant + 1)
		if offset > b.Leads(0, l.now).OffsetOf(tenant+1) {
			lead = max(lead, offset)
		}
		l.lives[tenant+1] = l.lives[tenant+1] && c.Owners.Of(tenant+1) == 0 // It may have been created since.
	}
	l.note("%s is restored from backup %d, %d ms ahead", c.name, at, lead/stamp.Millisecond)
	told := *b
	told.LeastOffset = max(b.LeastOffset, lead)
	c.restore(&told)
	for _, other := range l.cells {
		if other != c {
			c.dropReplaced(other)
		}
	}
}

func (l *life) retire(c, heir *cell, lost bool) {
	l.note("%s is retired in favour of %s, lost %v", c.name, heir.name, lost)
	for tenant := range c.Owners.All() {
		l.lives[tenant] = !lost
		if !lost {
			l.transfer(c, heir, tenant)
		}
	}
	l.cells = slices.DeleteFunc(l.cells, func(other *cell) bool { return other == c })
	for _, other := range l.cells {
		if !lost {
			other.retire(c)
			continue
		}
		removal := remove(c.name, true)
		removal.Cell.Lost = true
		other.must(removal)
	}
	clear(l.backups) // The guide asks for new ones.
}

func (l *life) judge() {
	for tenant := ids.TenantID(1); tenant <= lifeTenants; tenant++ {
		if holders := l.holders(tenant); len(holders) > 1 || holders == "" && l.lives[tenant] {
			l.fail("tenant %d is served by %q", tenant, holders)
		}
		l.ask(tenant, l.random.IntN(2) == 0)
		if !slices.ContainsFunc(l.cells, func(c *cell) bool { _, high := c.Bounds(); return max(high, l.now) >= l.highest[tenant] }) {
			l.fail("no cell's bound covers tenant %d", tenant)
		}
	}
}
