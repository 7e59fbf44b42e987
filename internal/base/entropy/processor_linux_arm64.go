package entropy

import (
	"slices"

	"golang.org/x/sys/unix"
)

// hasGenerator says whether the processor has RNDR, which package cpu does not report.
var hasGenerator = func() bool {
	const atHWCAP2, hwcap2RNG = 26, 1 << 16 // From Linux's auxvec.h and hwcap.h.
	vector, _ := unix.Auxv()
	return slices.ContainsFunc(vector, func(entry [2]uintptr) bool { return entry[0] == atHWCAP2 && entry[1]&hwcap2RNG != 0 })
}()

func generate() (n uint64, ok bool)
