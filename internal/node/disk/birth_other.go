//go:build !linux

package disk

func birthNanos(string) uint64 { return 0 }
