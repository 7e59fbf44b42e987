package cells_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// addAgain is add, with the step that a leader takes for a cluster that was replaced.
func (c *cell) addAgain(other *cell) *catalog.Error {
	answer := other.Glance(c.Greeting(0))
	if header, _ := c.Reinstated(answer.Header); header != nil {
		answer.Header = header
	}
	return c.submit(catalog.Operation{Kind: catalog.AddCell, Members: other.members(), Cell: &catalog.CellOperands{Name: other.name, Answer: answer}}).Err
}

func TestReplacedClusterThatIsAddedAgainAsksWhatHasMoved(t *testing.T) {
	for _, where := range []string{"in itself", "in another cell", "in both"} {
		t.Run(where, func(t *testing.T) {
			w := newWorld(t, 3, 0, 0, 0).linkAll()
			a, b, c := w.cells[0], w.cells[1], w.cells[2]
			w.transfer(a, b, 3)
			b.must(advance(3, w.now+hour))
			old := *a
			a.restore(a.backup())
			w.heal()
			w.transfer(a, c, 1)
			w.ask(3, true)
			w.transfer(b, a, 3)
			*a = old
			w.heal()
			w.expect(1, "ac")
			if where != "in itself" && b.addAgain(a) != nil || where != "in another cell" && a.addAgain(b) != nil {
				t.Fatal("the cell is refused")
			}
			w.heal()
			w.expect(1, "c")
			w.expect(3, "a")
			w.ask(3, false)
			w.transfer(a, c, 2)
			w.transfer(c, a, 1)
			b.createsAgain(4)
		})
	}
}

func TestReturnedClusterDeliversNoMoveBeforeItHasAsked(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0).linkAll()
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	saved := a.backup()
	w.decide(a, b, 1)
	old := *a
	a.restore(saved)
	w.heal()
	w.transfer(a, c, 1)
	*a = old
	if err := b.addAgain(a); err != nil {
		t.Fatal(err)
	}
	w.mail = nil
	a.call(b)
	w.deliverAll()
	b.work()
	w.expect(1, "c")
	w.heal()
	w.expect(1, "c")
}

func TestReplacedClusterThatCouldNotAskIsNotAddedAgain(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	old := *a
	a.restore(a.backup())
	w.heal()
	*a = old
	a.Version = version.InheritedPasts - 1
	if !mentions(b.addAgain(a), "has replaced") || !mentions(a.addAgain(b), "has replaced") {
		t.Error("a cluster at version 5 is added again")
	}
}

// Each cell is restored under faults, and later returns to the cluster that it had. Only until it has heard may that serve what has left.
func TestAnyScheduleWithReturnsLeavesEachTenantInOneCell(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSchedule(t, 12*seed+4) // It has equal clocks, and no restores of its own.
			play := func() {
				for range scheduleSteps / 6 {
					s.step(true)
					s.judge()
				}
			}
			for _, at := range s.random.Perm(len(s.cells)) {
				c, other := s.cells[at], s.cells[(at+1)%len(s.cells)]
				play()
				old := *c
				s.restore(c)
				s.heal()
				play()
				s.note("%s returns", c.name)
				*c = old
				s.pass(catalog.RestoreWait)
				adder, added := c, other
				if s.random.IntN(2) == 0 {
					adder, added = other, c
				}
				if err := adder.addAgain(added); err != nil {
					s.fail("cell %s refuses cell %s: %v", adder.name, added.name, err)
				}
				s.deliver(letter{from: other, to: c, call: other.Greeting(c.id)})
			}
			play()
			s.heal()
			s.judge()
			s.judgeHealed()
		})
	}
}

// returnsPast has a later cluster replace the cell's, calls meanwhile, and goes back to the old one.
func (c *cell) returnsPast(meanwhile func()) {
	old := *c
	c.restore(c.backup())
	c.w.heal()
	meanwhile()
	*c = old
}

func TestReturnedClusterThatWasRestoredOnceAsksThoughItMeetsANewCell(t *testing.T) {
	w := newWorld(t, 1, 0, 0, 0)
	a, b, c := w.cells[0], w.cells[1], w.cells[2]
	a.add(b)
	b.add(a)
	a.restore(a.backup())
	w.heal()
	a.returnsPast(func() {
		w.linkAll().heal()
		w.transfer(a, b, 1)
	})
	w.heal()
	if err := a.addAgain(c); err != nil {
		t.Fatal(err)
	}
	w.heal()
	w.expect(1, "b")
}

func TestReturnedClusterIsToldTheAdvancesOfACellThatWasRestoredMeanwhile(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	var saved *catalog.Backup
	to := w.now + hour
	a.returnsPast(func() {
		saved = b.backup()
		w.transfer(a, b, 1)
		b.must(advance(1, to))
		w.ask(1, true)
	})
	b.restore(w.told(saved, to+stamp.Second*10, nil))
	w.heal()
	if err := a.addAgain(b); err != nil {
		t.Fatal(err)
	}
	w.heal()
	w.expect(1, "a")
	w.ask(1, false)
}

func TestNoCellOfAnotherAuthorityMakesThisOneStartOver(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.trust(b)
	call := b.Greeting(a.id)
	call.Header[1].Generation = 5
	w.deliver(letter{from: b, to: a, call: call})
	w.expect(1, "a")
}

func TestReplacedClusterIsToldWhyItIsShutOut(t *testing.T) {
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.returnsPast(func() {})
	if answer := b.Glance(a.Greeting(b.id)); !strings.Contains(answer.Problem, "tso cell add") {
		t.Errorf("its greeting gets %q", answer.Problem)
	}
}

func TestReturnedClusterServesNoTenantThatHasLeftBeforeItIsAddedAgain(t *testing.T) {
	if knownbug.Expect(t, `is served by "ab"`) {
		return
	}
	w := newWorld(t, 1, 0, 0).linkAll()
	a, b := w.cells[0], w.cells[1]
	a.returnsPast(func() { w.transfer(a, b, 1) })
	w.heal()
	w.expect(1, "b")
}
