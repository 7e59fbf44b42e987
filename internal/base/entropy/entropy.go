// Package entropy draws the numbers that must never repeat: request IDs, incarnations, nonces and secrets.
//
// A virtual machine that is restored from a snapshot gets back every counter and every
// generator in its processes' memory, including the one behind math/rand, and would draw the same
// numbers a second time. The kernel's generator is the exception, because the kernel reseeds it
// when the hypervisor announces the restore. So each number comes from the kernel at the moment it
// is needed. Do not draw ahead into a buffer: a snapshot would copy that too.
//
// Not every hypervisor announces a restore. So each number is mixed with something that is in no snapshot: a number
// from the processor's generator, or where there is none, the nanoseconds at which this and all earlier numbers were drawn.
package entropy

import (
	kernel "crypto/rand"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// generatorTries is how often Intel advises to try its generator, which fails while it is drained.
const generatorTries = 10

// Read fills b from the kernel, and mixes each whole 8 bytes with a number from Fresh.
func Read(b []byte) {
	kernel.Read(b)
	for ; len(b) >= 8; b = b[8:] {
		binary.BigEndian.PutUint64(b, binary.BigEndian.Uint64(b)^Fresh())
	}
}

// Fresh returns a number that is in no snapshot. It is a variable for the tests that need the kernel alone to decide.
var Fresh = func() uint64 {
	n, ok := fromProcessor()
	if !ok {
		return fromClock()
	}
	return n
}

// Reader is Read for package tls.
var Reader io.Reader = source{}

// Uint64 returns 64 bits from Read. It does not allocate.
func Uint64() uint64 {
	var b [8]byte
	Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

func fromProcessor() (n uint64, ok bool) {
	for try := 0; hasGenerator && !ok && try < generatorTries; try++ {
		n, ok = generate()
	}
	return n, ok
}

// history sums a hash of each reading of fromClock. So two copies of a machine that have once drawn at different nanoseconds
// stay apart, even if their clocks were restored with them.
var history atomic.Uint64

func fromClock() uint64 {
	return history.Add(rand.NewPCG(0, uint64(time.Now().UnixNano())).Uint64())
}

// NewRand returns a generator for a core. The generator keeps no state, and asks the kernel for each number.
//
//plant:pid-incarnation arg1 = rand.NewPCG(0, uint64(os.Getpid()))
//plant:pid-incarnation import "os"
func NewRand() *rand.Rand { return rand.New(source{}) }

type source struct{}

func (source) Uint64() uint64 { return Uint64() }

func (source) Read(b []byte) (int, error) {
	Read(b)
	return len(b), nil
}
