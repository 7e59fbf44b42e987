package fleet

import (
	"math"
	"time"
)

// bucketsPerDoubling makes each bucket 4.4% wider than the one before.
const bucketsPerDoubling = 16

// histogram counts durations so that the counts of many machines can be added.
// Bucket b holds those of up to 2^(b/bucketsPerDoubling) µs.
type histogram struct {
	_      struct{} `cbor:",toarray"`
	First  uint16   // The bucket of Counts[0].
	Counts []int64
}

func (h *histogram) record(d time.Duration) {
	micros := max(float64(d)/float64(time.Microsecond), 1)
	h.add(int(math.Ceil(bucketsPerDoubling*math.Log2(micros))), 1)
}

func (h *histogram) add(bucket int, count int64) {
	if len(h.Counts) == 0 {
		h.First = uint16(bucket)
	}
	if below := int(h.First) - bucket; below > 0 {
		h.First, h.Counts = uint16(bucket), append(make([]int64, below), h.Counts...)
	}
	i := bucket - int(h.First)
	if above := i + 1 - len(h.Counts); above > 0 {
		h.Counts = append(h.Counts, make([]int64, above)...)
	}
	h.Counts[i] += count
}

// merge adds another histogram's counts, each rounded up to a bucket whose number is a multiple of step. A larger
// step gives a coarser histogram, which compresses better.
func (h *histogram) merge(other histogram, step int) {
	for i, count := range other.Counts {
		if count > 0 {
			h.add((int(other.First)+i+step-1)/step*step, count)
		}
	}
}

func (h histogram) total() (n int64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// percentile returns the upper edge of a bucket, so it can only overstate a wait.
func (h histogram) percentile(fraction float64) time.Duration {
	rank := int64(math.Ceil(fraction * float64(h.total())))
	for i, count := range h.Counts {
		rank -= count
		if rank <= 0 {
			return time.Duration(math.Exp2(float64(int(h.First)+i)/bucketsPerDoubling) * float64(time.Microsecond))
		}
	}
	return 0
}
