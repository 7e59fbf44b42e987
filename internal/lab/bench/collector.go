package bench

import (
	"runtime"
	"runtime/debug"
)

// garbageBytes is how much garbage a run may leave before it is collected.
const garbageBytes = 2 << 30

// deferCollection collects garbage now, and postpones the next collection. Real database nodes each have their own
// heap. The simulated nodes share one, and collecting it stalls them all for longer than many of the waits being
// measured.
func deferCollection() (restore func()) {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	previous := debug.SetGCPercent(max(100, int(100*garbageBytes/(stats.HeapAlloc+stats.StackInuse))))
	return func() { debug.SetGCPercent(previous) }
}

func collections() int64 {
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	return stats.NumGC
}
