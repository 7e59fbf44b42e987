package reserve

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

var (
	voters = []ids.Address{"a", "b", "c", "d"}
	logEnd = ids.Position{Term: 5, Revision: 10}
)

// ask shows a request of the leader "a" to a member, and reports whether the answer was to that leader's own entries.
func ask(q *Queue, request *msg.Reserve, member ids.Address, p *Promise) bool {
	return q.Note(member, p.Reserve(request, logEnd))
}

func mayAppend(q *Queue) bool {
	_, reserved := q.Next(voters, "a")
	return reserved
}

func TestEntryWaitsForAMajorityAndEntriesLeaveInOrder(t *testing.T) {
	var q Queue
	q.Add([]byte("first"), logEnd) // This request is lost. The next names both places.
	request := q.Add([]byte("second"), logEnd)
	ask(&q, request, "b", new(Promise))
	if mayAppend(&q) || q.Awaits("b") || !q.Awaits("c") {
		t.Fatal("two of four members were enough, or the wrong one is asked again")
	}
	ask(&q, request, "c", new(Promise))
	for _, want := range []string{"first", "second"} {
		if data, reserved := q.Next(voters, "a"); !reserved || string(data) != want {
			t.Fatalf("the next entry is %q, %t; want %q", data, reserved, want)
		}
		q.Appended()
	}
	if mayAppend(&q) || q.Len() != 0 {
		t.Error("an entry is left")
	}
}

func TestOnlyOneOfTwoClonesGetsAPlaceWhicheverEachMemberHearsFirst(t *testing.T) {
	for firstHeard := range 8 { // One bit for each other member.
		var clones [2]Queue
		requests := []*msg.Reserve{clones[0].Add([]byte("x"), logEnd), clones[1].Add([]byte("y"), logEnd)}
		for i, member := range voters[1:] {
			p, first := new(Promise), firstHeard>>i&1
			if !ask(&clones[first], requests[first], member, p) || ask(&clones[1-first], requests[1-first], member, p) {
				t.Errorf("%s did not keep the place for the first to ask", member)
			}
		}
		if mayAppend(&clones[0]) == mayAppend(&clones[1]) {
			t.Errorf("in order %03b, both clones may append: %t", firstHeard, mayAppend(&clones[0]))
		}
	}
}

// The second entries are equal, but they follow different ones.
func TestCloneCannotBuildOnItsOriginalsReservation(t *testing.T) {
	var original, clone Queue
	p := new(Promise)
	original.Add([]byte("x"), logEnd)
	ask(&original, original.Add([]byte("z"), logEnd), "b", p)
	clone.Add([]byte("y"), logEnd)
	if ask(&clone, clone.Add([]byte("z"), logEnd), "b", p) {
		t.Error("the clone took its original's place for its own")
	}
}

func TestQueueIsBoundedButTakesOneEntryOfAnySize(t *testing.T) {
	var many, large Queue
	for many.Add(nil, logEnd) != nil && many.Len() <= maxUnreserved {
	}
	if many.Len() != maxUnreserved {
		t.Errorf("%d entries wait; want %d", many.Len(), maxUnreserved)
	}
	if large.Add(make([]byte, MaxBytes+1), logEnd) == nil || large.Add([]byte("x"), logEnd) != nil {
		t.Errorf("%d entries wait; want only the large one", large.Len())
	}
}
