package entropy

import (
	"bytes"
	"testing"
	"testing/cryptotest"
	"time"
)

// afterRestore draws once the kernel's generator has gone back to an earlier state, as in a restore that it is not told of.
func afterRestore[T any](t *testing.T, draw func() T) T {
	time.Sleep(time.Microsecond) // No restore is quicker, and some clocks are no finer.
	cryptotest.SetGlobalRandom(t, 1)
	history.Store(0)
	return draw()
}

func TestNumbersDifferThoughTheKernelRepeatsItself(t *testing.T) {
	defer func(had bool) { hasGenerator = had }(hasGenerator)
	for _, hasGenerator = range []bool{hasGenerator, false} {
		before, after := afterRestore(t, NewRand().Uint64), afterRestore(t, NewRand().Uint64)
		if before == after {
			t.Errorf("drew %d twice; the processor has a generator: %v", before, hasGenerator)
		}
		for _, size := range []int{8, 12, 32} {
			read := func() []byte {
				b := make([]byte, size)
				Read(b)
				return b
			}
			before, after := afterRestore(t, read), afterRestore(t, read)
			if bytes.Equal(before, after) {
				t.Errorf("read %x twice; the processor has a generator: %v", before, hasGenerator)
			}
		}
	}
}

func TestProcessorsGeneratorGivesNewNumbers(t *testing.T) {
	if !hasGenerator {
		t.Skip("this processor has no generator")
	}
	first, firstOK := fromProcessor()
	second, secondOK := fromProcessor()
	if !firstOK || !secondOK || first == second {
		t.Errorf("drew %d, %v and then %d, %v", first, firstOK, second, secondOK)
	}
}
