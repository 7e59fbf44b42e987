package share

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAFullPoolEvictsTheOldestPlaceOfTheLargestParty(t *testing.T) {
	pool := NewPool(Usage{Places: 4})
	var evicted []string
	take := func(party Party, name string) *Place {
		return pool.Take(party, func(bool) { evicted = append(evicted, name) })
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
	if pool.Used() != (Usage{}) || len(pool.held) > 0 {
		t.Errorf("after every release, %v is in use and %d parties are remembered", pool.Used(), len(pool.held))
	}
}

func TestThePartyWithTheLargestPlacesGivesWayAndNotTheOneWithTheMost(t *testing.T) {
	pool, evicted := NewPool(Usage{Places: 100, Bytes: 100}), map[Party]int{}
	take := func(party Party) *Place { return pool.Take(party, func(bool) { evicted[party]++ }) }
	for range 10 {
		take("fleet").Grow(1)
	}
	heavy := take("heavy")
	heavy.Grow(80)
	heavy.Grow(-80)
	heavy.Grow(90)
	if len(evicted) > 0 {
		t.Fatalf("evicted %v while there was room", evicted)
	}
	heavy.Grow(1)
	heavy.Grow(-90) // The place is lost, so there is nothing to refund.
	if evicted["heavy"] != 1 || evicted["fleet"] != 0 || pool.Used() != (Usage{Places: 10, Bytes: 10}) {
		t.Errorf("evicted %v, which left %v in use", evicted, pool.Used())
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
