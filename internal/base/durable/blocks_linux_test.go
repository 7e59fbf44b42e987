package durable

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeRoomIsCountedInBlocksAndNotInTransfers(t *testing.T) {
	if free := volumeBy(&unix.Statfs_t{Blocks: 100, Bavail: 10, Frsize: 4096, Bsize: 1 << 20}).Free; free != 10*4096 {
		t.Errorf("ten blocks of 4,096 bytes count as %d bytes", free)
	}
}
