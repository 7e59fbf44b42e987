//go:build !race

package client_test

import "testing"

// The race detector makes sync.Pool drop items at random, so this file is left out under it.
func TestWarmCallAllocatesNothing(t *testing.T) {
	client := dial(t, store)
	call := func() {
		if _, err := client.Next(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	if allocations := testing.AllocsPerRun(1000, call); allocations != 0 {
		t.Errorf("a call makes %v allocations", allocations)
	}
}
