package quorum

import (
	"math/bits"
	"testing"
)

// quorumsOf lists, as sets of bits, the quorums of the members 0 to n-1.
func quorumsOf(n int) (sets []uint) {
	members := []int{0, 1, 2, 3, 4, 5, 6}[:n]
	for set := range uint(1) << n {
		if Among(members, func(m int) bool { return set>>m&1 == 1 }) {
			sets = append(sets, set)
		}
	}
	return sets
}

func TestAnyTwoQuorumsShareTwoMembersEvenOneChangeApart(t *testing.T) {
	for n := 2; n <= 6; n++ {
		for _, a := range quorumsOf(n) {
			for _, b := range append(quorumsOf(n), quorumsOf(n+1)...) {
				if bits.OnesCount(a&b) < 2 {
					t.Errorf("of %d members or one more, the quorums %b and %b share fewer than two", n, a, b)
				}
			}
		}
	}
}

func TestOddStoreCountsAsTheNextEvenOneWithADeadMember(t *testing.T) {
	for members, want := range map[int][3]int{1: {1, 1, 0}, 2: {2, 1, 0}, 3: {3, 2, 0}, 4: {3, 2, 1}, 5: {4, 3, 1}, 6: {4, 3, 2}} {
		if r := Of(members); [3]int{r.Size(), r.Half(), r.Spare()} != want {
			t.Errorf("%d members: quorum %d, half %d, spare %d; want %v", members, r.Size(), r.Half(), r.Spare(), want)
		}
	}
	if Of(0).ReachedBy(0) {
		t.Error("no members make a quorum")
	}
}

func TestHighestIsWhatAQuorumHasReached(t *testing.T) {
	for want, values := range map[int][]int{1: {9, 1, 5}, 5: {9, 1, 5, 7}, 3: {9, 1, 5, 7, 3}} {
		if got := Highest(values); got != want {
			t.Errorf("Highest(%v) = %d, want %d", values, got, want)
		}
	}
}
