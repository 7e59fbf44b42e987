package entropy

import (
	kernel "crypto/rand"
	"testing"

	"golang.org/x/sys/cpu"
)

// restoredKernel gives the same bytes every time, as a kernel does after each restore that it is not told of.
type restoredKernel struct{}

func (restoredKernel) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}

func TestNumbersDifferThoughTheKernelRepeatsItself(t *testing.T) {
	if !cpu.X86.HasRDRAND {
		t.Skip("this processor has no generator")
	}
	original := kernel.Reader
	kernel.Reader = restoredKernel{}
	defer func() { kernel.Reader = original }()
	random := NewRand()
	before, after := random.Uint64(), random.Uint64()
	if before == after {
		t.Errorf("drew %d twice", before)
	}
}
