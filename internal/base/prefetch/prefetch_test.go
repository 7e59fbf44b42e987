package prefetch

import "testing"

func TestAnyAddressMayBeFetchedAndNothingEscapes(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		var local [1000]byte
		Of(&local)
		Of[[1 << 16]byte](nil)
		Of(&struct{}{})
		Behind(nil, 64)
		Behind("no pointer", 64)
		Behind(t, 1<<20)
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
