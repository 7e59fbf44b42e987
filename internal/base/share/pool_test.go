package share

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAFullPoolEvictsTheOldestPlaceOfTheLargestParty(t *testing.T) {
	pool := NewPool(4)
	var evicted []string
	take := func(party Party, name string) *Place {
		return pool.Take(party, func() { evicted = append(evicted, name) })
	}
	places := []*Place{take("modest", "m1"), take("greedy", "g1"), take("greedy", "g2"), take("greedy", "g3")}
	if len(evicted) > 0 {
		t.Fatalf("evicted %q while there was room", evicted)
	}
	places = append(places, take("greedy", "g4"), take("new", "n1"))
	if want := []string{"g1", "g2"}; !slices.Equal(evicted, want) {
		t.Errorf("evicted %q; want %q", evicted, want)
	}
	for _, place := range slices.Concat(places, places) {
		place.Release()
	}
	if pool.free != 4 || len(pool.held) > 0 {
		t.Errorf("after every release, %d places are free and %d parties are remembered", pool.free, len(pool.held))
	}
}

func TestThePartyWithTheLargestPlacesGivesWayAndNotTheOneWithTheMost(t *testing.T) {
	pool, evicted := NewPool(100), map[Party]int{}
	take := func(party Party) *Place { return pool.Take(party, func() { evicted[party]++ }) }
	for range 10 {
		take("fleet")
	}
	heavy := take("heavy")
	heavy.Grow(80)
	heavy.Grow(-80)
	heavy.Grow(89)
	if len(evicted) > 0 {
		t.Fatalf("evicted %v while there was room", evicted)
	}
	heavy.Grow(1)
	heavy.Grow(-90) // The place is lost, so there is nothing to refund.
	if evicted["heavy"] != 1 || evicted["fleet"] != 0 || pool.free != 90 {
		t.Errorf("evicted %v, which left %d free", evicted, pool.free)
	}
}

func TestAHostIsOnePartyWhicheverOfItsAddressesItUses(t *testing.T) {
	for pair, same := range map[[2]string]bool{
		{"2001:db8::1", "2001:db8::ffff:2"}:      true,
		{"2001:db8::1", "2001:db8:0:1::1"}:       false,
		{"192.0.2.1", "::ffff:192.0.2.1"}:        true,
		{"::ffff:192.0.2.1", "::ffff:192.0.2.2"}: false,
	} {
		a, b := AtAddress(netip.MustParseAddr(pair[0])), AtAddress(netip.MustParseAddr(pair[1]))
		if (a == b) != same {
			t.Errorf("%q are the parties %q and %q", pair, a, b)
		}
	}
}
