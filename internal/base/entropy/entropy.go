// Package entropy draws the numbers that must never repeat: request IDs, incarnations and nonces.
//
// A virtual machine that is restored from a snapshot gets back every counter and every
// generator in its processes' memory, including the one behind math/rand, and would draw the same
// numbers a second time. The kernel's generator is the exception, because the kernel reseeds it
// when the hypervisor announces the restore. So each number comes from the kernel at the moment it
// is needed. Do not draw ahead into a buffer: a snapshot would copy that too.
//
// Not every hypervisor announces a restore. So each number is mixed with one from the processor, if
// that has a generator, whose state is in no snapshot.
package entropy

import (
	kernel "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
)

// Uint64 returns 64 bits from the kernel and the processor. It does not allocate.
func Uint64() uint64 {
	var b [8]byte
	kernel.Read(b[:])
	return binary.BigEndian.Uint64(b[:]) ^ fromProcessor()
}

// NewRand returns a generator for a core. The generator keeps no state, and asks the kernel for each number.
func NewRand() *rand.Rand { return rand.New(source{}) }

type source struct{}

func (source) Uint64() uint64 { return Uint64() }
