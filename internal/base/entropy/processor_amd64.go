package entropy

import "golang.org/x/sys/cpu"

// rdrandTries is how often Intel advises to try the instruction, which fails while its generator is drained.
const rdrandTries = 10

// fromProcessor returns 64 bits from the processor's generator, or zero if there are none to be had.
func fromProcessor() uint64 {
	for try := 0; cpu.X86.HasRDRAND && try < rdrandTries; try++ {
		if n, ok := rdrand(); ok {
			return n
		}
	}
	return 0
}

func rdrand() (n uint64, ok bool)
