// Under the race detector, crypto/rand moves its argument to the heap.
//go:build !race

package entropy

import "testing"

func TestDrawingAllocatesNothing(t *testing.T) {
	random := NewRand()
	if n := testing.AllocsPerRun(100, func() { random.Uint64() }); n != 0 {
		t.Errorf("a number costs %v allocations", n)
	}
}

func BenchmarkUint64(b *testing.B) {
	for b.Loop() {
		Uint64()
	}
}
