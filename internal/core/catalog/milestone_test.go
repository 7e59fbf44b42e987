package catalog

import (
	"fmt"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// afterChanges returns the view of a server that has followed some changes of members. They were made in term 1 up to some
// number, and in term 2 after it.
func afterChanges(changes, inFirstTerm int, settled bool) *view.View {
	c, followed := New(), view.New()
	for n := 1; n <= changes; n++ {
		c.Applied = ids.Position{Term: 1, Revision: ids.Revision(n)}
		if n > inFirstTerm {
			c.Applied.Term = 2
		}
		next := view.Membership{Members: []ids.Address{"a", ids.Address(fmt.Sprint("b", n))}, Updated: c.Membership.Updated}
		if n == changes && !settled {
			next.Unsaved = []ids.Address{"a"}
		}
		c.updateMembership(next)
		followed.Follow(c.finishChange().Delta)
	}
	return &followed
}

func TestOnlyAHistoryWithASettledChangeHasPassedItsMilestone(t *testing.T) {
	for _, c := range []struct {
		name         string
		known, asked *view.View
		want         bool
	}{
		{"no change", afterChanges(0, 0, true), afterChanges(0, 0, true), true},
		{"the same change", afterChanges(3, 3, true), afterChanges(3, 3, false), true},
		{"later changes", afterChanges(3, 3, true), afterChanges(9, 3, true), true},
		{"too many later changes to list", afterChanges(3, 3, true), afterChanges(16, 3, true), true},
		{"a wrap of the tag", afterChanges(255, 255, true), afterChanges(256, 255, true), true},
		{"an unsettled change is lost", afterChanges(3, 3, false), afterChanges(2, 2, true), true},
		{"an unsettled change is replaced", afterChanges(3, 3, false), afterChanges(3, 2, true), true},
		{"fewer changes", afterChanges(3, 3, true), afterChanges(2, 2, true), false},
		{"fewer changes and the same tag", afterChanges(256, 256, true), afterChanges(1, 1, true), false},
		{"as many other changes", afterChanges(3, 3, true), afterChanges(3, 2, true), false},
		{"more other changes", afterChanges(3, 3, true), afterChanges(14, 2, true), false},
	} {
		passed, includes := c.asked.Passed(c.known.Membership.Milestone()), c.asked.Membership.Includes(&c.known.Membership)
		if passed != c.want || includes != c.want {
			t.Errorf("%s: Passed is %v and Includes is %v; want %v", c.name, passed, includes, c.want)
		}
	}
}

func TestNoNumberOfChangesHidesThatAHistoryLacksAMilestone(t *testing.T) {
	milestone := afterChanges(3, 3, true).Membership.Milestone()
	for changes := 3; changes < 50; changes++ {
		if !afterChanges(changes, 3, true).Passed(milestone) || afterChanges(changes, 2, true).Passed(milestone) {
			t.Errorf("after %d changes, a view is wrong about the third", changes)
		}
	}
}

// Members and servers take up a membership that supersedes their own.
func TestSecondStoreWithManyChangesOfItsOwnDoesNotSupersedeTheRealOne(t *testing.T) {
	if afterChanges(15, 2, true).Membership.Supersedes(&afterChanges(3, 3, true).Membership) {
		t.Error("the second store supersedes the real one")
	}
}

func TestMembersChangeNoMoreOftenThanAMembershipCanList(t *testing.T) {
	c := New()
	c.View = *afterChanges(ids.MaxChanges, 0, true)
	c.updateMembership(view.Membership{Members: []ids.Address{"a", "c"}, Updated: c.Membership.Updated})
	if m := &c.Membership; m.Changes != ids.MaxChanges || m.Verify() != nil || !m.Includes(&afterChanges(1, 0, true).Membership) {
		t.Errorf("the membership has had %d changes, lists %d earlier ones, and is judged: %v", m.Changes, len(m.Earlier), m.Verify())
	}
	if c.checkMemberChange(Operation{Kind: AddMember, Server: "c"}) == nil {
		t.Error("another change is accepted")
	}
	if err := c.checkMemberChange(Operation{Kind: AddMember, Server: "a"}); err != nil {
		t.Errorf("a command that is repeated gets: %v", err)
	}
}

// A thief with a server's key knows the position of every change, and the signatures only of those that have settled.
func TestMilestoneWithoutItsSignatureGetsNoValuesUnlessTheyBringALaterOne(t *testing.T) {
	signed := afterChanges(3, 3, true).Membership.Milestone()
	unsigned, unsettled := ids.Milestone{Change: signed.Change}, afterChanges(3, 3, false)
	for _, view := range []*view.View{unsettled, afterChanges(3, 3, true), afterChanges(4, 4, false)} {
		if view.Passed(unsigned) || !view.Passed(signed) {
			t.Errorf("%+v is wrong about the third change", view.Membership)
		}
	}
	if unsettled.Membership.Signature == signed.Signature {
		t.Error("a server knows the signature of a change that a restart may undo")
	}
}

func TestChangeIsAMilestoneBeforeItSettlesFromTheThirdVersion(t *testing.T) {
	for v, want := range map[version.Cluster]uint64{version.InheritedPin: 2, version.EarlyMilestones: 3} {
		c := New()
		c.View = *afterChanges(2, 2, true)
		c.Version, c.Applied = v, ids.Position{Term: 1, Revision: 3}
		c.updateMembership(view.Membership{Members: []ids.Address{"a", "c"}, Unsaved: []ids.Address{"a"}, Updated: c.Membership.Updated})
		got := c.Membership.Milestone()
		if got.Number() != want || c.MilestoneKey.Sign(got) != got || !c.Passed(got) {
			t.Errorf("at version %d the milestone is %+v; want change %d, signed", v, got, want)
		}
	}
}
