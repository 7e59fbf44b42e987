package bench

import (
	"runtime"
	"runtime/debug"
)

// garbageBytes is how much garbage a run may leave before it is collected.
const garbageBytes = 2 << 30

// deferCollection collects garbage now, and puts the next collection off. Real
// nodes each have a heap of their own. Ours share one, and collecting it holds
// them all up at once, for longer than many of the waits that we want to see.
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
