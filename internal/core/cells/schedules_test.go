package cells_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

var (
	firstSeed = flag.Uint64("cells.seed", 0, "the first seed of the random tests")
	seeds     = flag.Uint64("cells.seeds", 120, "how many seeds each plays")
)

const (
	scheduleTenants = 4
	scheduleSteps   = 500

	advanced, limited = 1, 2 // Two of the tenants.
)

var limit = view.Rates{Requests: 7, Values: 9}

// schedule plays three cells, whose messages are lost, late and repeated, and whose stores fail and are restored from any backup.
type schedule struct {
	*world
	random   *rand.Rand
	restores int // How many are left.
	skewed   bool

	backups map[*cell][]*catalog.Backup
	deleted map[ids.TenantID]bool
	served  map[ids.TenantID]uint64 // The number of the move under which each was last served.
	own     map[ids.TenantID]*cell  // A cell that has made a tenant of its own with that ID.
}

func TestAnyScheduleLeavesEachTenantInOneCell(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSchedule(t, seed) })
	}
}

func newSchedule(t *testing.T, seed uint64) *schedule {
	s := &schedule{
		random: rand.New(rand.NewPCG(seed, 1)), restores: int(seed % 4 * 2), skewed: seed%3 == 0,
		backups: map[*cell][]*catalog.Backup{}, deleted: map[ids.TenantID]bool{}, served: map[ids.TenantID]uint64{}, own: map[ids.TenantID]*cell{},
	}
	if s.skewed {
		s.world = newWorld(t, scheduleTenants, hour, 0, 5*stamp.Second).linkAll()
	} else {
		s.world = newWorld(t, scheduleTenants, stamp.Second, 0, stamp.Second/2).linkAll()
	}
	a := s.cells[0]
	a.must(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{advanced}, To: s.now + 3*hour})
	a.must(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{limited}, Rates: limit})
	for _, c := range s.cells {
		s.backups[c] = append(s.backups[c], c.backup())
	}
	return s
}

func playSchedule(t *testing.T, seed uint64) {
	s := newSchedule(t, seed)
	withRestores := s.restores > 0
	for range scheduleSteps {
		s.step(withRestores)
		s.judge()
	}
	s.heal()
	s.judge()
	s.judgeHealed()
}

func (s *schedule) step(withRestores bool) {
	c, other := s.cells[s.random.IntN(3)], s.cells[s.random.IntN(3)]
	tenant := ids.TenantID(1 + s.random.IntN(scheduleTenants))
	one := []ids.TenantID{tenant}
	switch roll := s.random.IntN(1000); {
	case roll < 400:
		s.carryMail()
	case roll < 530:
		s.note("%s calls %s", c.name, other.name)
		c.call(other)
	case roll < 680:
		if c.Owners.Of(tenant) != 0 && s.own[tenant] != c {
			name := map[bool]string{true: other.name}[other != c]
			s.note("%s offers %d to %q: %v", c.name, tenant, name, c.submit(offer(name, tenant)).Err)
		}
	case roll < 790:
		s.note("%s fences", c.name)
		c.fence(servers[s.random.IntN(2)])
	case roll < 820:
		c.save()
		c.exchange(catalog.CellOperands{})
	case roll < 910:
		s.serve(tenant)
	case roll < 925:
		s.pass(stamp.Timestamp(s.random.IntN(1500)) * stamp.Millisecond)
	case roll < 935:
		c.submit(catalog.Operation{Kind: catalog.Move, Tenants: one, Target: ids.GroupID(1 + s.random.IntN(3))})
	case roll < 940:
		s.note("%s restarts", c.name)
		c.restartStore()
	case roll < 950:
		c.reload()
	case roll < 953:
		if c.Owners.Of(tenant) != 0 && tenant > limited && s.own[tenant] != c {
			s.note("%s deletes %d", c.name, tenant)
			s.deleted[tenant] = c.submit(catalog.Operation{Kind: catalog.Delete, Tenants: one}).Err == nil || s.deleted[tenant]
		}
	case roll < 965:
		if !withRestores {
			s.create(c, tenant)
		}
	case roll < 988:
		s.note("%s takes backup %d", c.name, len(s.backups[c]))
		s.backups[c] = append(s.backups[c], c.backup())
	case s.restores > 0:
		s.restores--
		s.restore(c)
	}
}

// carryMail delivers a letter, most often a recent one, and may deliver it again later, or lose it.
func (s *schedule) carryMail() {
	if len(s.mail) == 0 {
		return
	}
	at := len(s.mail) - 1 - s.random.IntN(min(2, len(s.mail)))
	if s.random.IntN(5) == 0 {
		at = s.random.IntN(len(s.mail))
	}
	l, fate := s.mail[at], s.random.IntN(10)
	if fate > 1 {
		s.mail = slices.Delete(s.mail, at, at+1)
	}
	if fate < 9 {
		s.note("%s to %s: %s", l.from.name, l.to.name, l)
		s.deliver(l)
	}
}

func (l letter) String() string {
	if a := l.answer; a != nil {
		return fmt.Sprintf("answer %v: placed %v, refused %v, arrived %v, page %v %s", a.Turn, a.Placed, a.Refused, a.Arrived, a.Page, a.Problem)
	}
	return fmt.Sprintf("call %v: offers %v, moves %v, ask %v", l.call.Turn, l.call.Offers, l.call.Moves, l.call.Ask)
}

func (s *schedule) serve(tenant ids.TenantID) {
	if s.own[tenant] != nil {
		return
	}
	s.ask(tenant, s.random.IntN(4) == 0)
	for _, c := range s.cells {
		if c.Owners.Of(tenant) != 0 {
			s.served[tenant] = c.Cells.Moves.Of(tenant).Number
		}
	}
}

// create tries to make a tenant of an ID that is in use. Only a cell that has never had that tenant can be excused for allowing it.
func (s *schedule) create(c *cell, tenant ids.TenantID) {
	if c.Owners.Of(tenant) != 0 || s.deleted[tenant] || s.own[tenant] != nil || tenant <= limited {
		return
	}
	had := c == s.cells[0] || c.Cells.Moves.Of(tenant).Number != 0
	if c.submit(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}}).Err != nil {
		return
	}
	s.note("%s makes its own %d", c.name, tenant)
	s.own[tenant] = c
	if had {
		s.fail("cell %s has created tenant %d, which lives elsewhere", c.name, tenant)
	}
}

func (s *schedule) restore(c *cell) {
	at := s.random.IntN(len(s.backups[c]))
	s.note("%s is restored from backup %d", c.name, at)
	c.restore(s.backups[c][at])
	for tenant, number := range s.served {
		remembers := func(c *cell) bool { return c.Cells.Moves.Of(tenant).Number >= number }
		if s.skewed && !slices.ContainsFunc(s.cells, remembers) { // Then only clocks keep order, as after any restore.
			s.highest[tenant] = 0
		}
	}
}

func (s *schedule) trueHolders(tenant ids.TenantID) (holders []*cell) {
	for _, c := range s.cells {
		if c.Owners.Of(tenant) != 0 && c != s.own[tenant] {
			holders = append(holders, c)
		}
	}
	return holders
}

func (s *schedule) judge() {
	for tenant := ids.TenantID(1); tenant <= scheduleTenants; tenant++ {
		if len(s.trueHolders(tenant)) > 1 {
			s.fail("tenant %d is served by %q", tenant, s.holders(tenant))
		}
	}
}

func (s *schedule) judgeHealed() {
	for tenant := ids.TenantID(1); tenant <= scheduleTenants; tenant++ {
		holders := s.trueHolders(tenant)
		if len(holders) == 0 && !s.deleted[tenant] {
			s.fail("nobody serves tenant %d", tenant)
		}
		s.serve(tenant)
		for _, c := range holders {
			if offset, _ := c.OffsetOf(tenant); offset != 0 && tenant != advanced && !s.skewed {
				s.fail("tenant %d has gained a lead of %d ms for good", tenant, offset/stamp.Millisecond)
			}
			if got := c.Limits[tenant]; (got == limit) != (tenant == limited) {
				s.fail("tenant %d has the limit %v", tenant, got)
			}
		}
	}
	for _, c := range s.cells {
		for _, other := range c.Cells.Cells {
			if other.Offered.Len()+len(other.Leaving)+len(other.Reserved)+c.Cells.Due.Len() > 0 || c.Cells.Withholding {
				s.fail("cell %s has not finished with cell %s: %+v", c.name, other.Label(), other)
			}
		}
		if _, kept := c.Limits[limited]; kept && c.Owners.Of(limited) == 0 {
			s.fail("cell %s keeps the limit of a tenant that it does not have", c.name)
		}
	}
}
