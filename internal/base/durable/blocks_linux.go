package durable

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/fiemap.h.
const (
	fiemapCall   = 0xC020660B
	extentShared = 0x2000
)

type fiemap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
	extents                 [32]fiemapExtent
}

type fiemapExtent struct {
	logical, _, length uint64
	_                  [2]uint64
	flags              uint32
	_                  [3]uint32
}

// SharesBlocks reports whether a copy has some of a file's blocks too. To overwrite one of those takes a new block.
func SharesBlocks(file *os.File) bool {
	for from := uint64(0); ; {
		m := fiemap{start: from, length: math.MaxUint64 - from}
		m.count = uint32(len(m.extents))
		if _, _, err := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapCall, uintptr(unsafe.Pointer(&m))); err != 0 {
			return false
		}
		for _, e := range m.extents[:m.mapped] {
			if e.flags&extentShared != 0 {
				return true
			}
			from = e.logical + e.length
		}
		if m.mapped < m.count {
			return false
		}
	}
}

// VolumeOf describes the volume that a directory is on.
func VolumeOf(dir string) (Volume, error) {
	var s unix.Statfs_t
	err := unix.Statfs(dir, &s)
	return volumeBy(&s), err
}

func volumeBy(s *unix.Statfs_t) Volume {
	if s.Blocks == 0 { // It does not say.
		return Volume{Free: math.MaxInt64}
	}
	// Blocks are counted in units of Frsize. Bsize is the best size for a transfer, which can be far larger.
	return Volume{Free: int64(s.Bavail) * int64(s.Frsize), CopiesShare: s.Type == unix.XFS_SUPER_MAGIC}
}
