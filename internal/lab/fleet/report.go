package fleet

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// A report's file is this magic string and then a gzipped record, which
	// gives it a version and a checksum.
	magic = "TSOREPORT"
	// maxUnpackedBytes keeps a damaged report from exhausting memory.
	maxUnpackedBytes = 1 << 30

	// grain is the unit to which kept calls' times are rounded, outwards. It is well below the error of the clocks,
	// and as a power of two it leaves zero bytes that compress well.
	grain = time.Duration(1 << 16)
	// leastBytesPerCall gives the first estimate of how many calls fit in a report.
	leastBytesPerCall = 6
)

// ErrNotReport means that a file is something else, perhaps a plain history.
var ErrNotReport = errors.New("not a generator's report")

// Report is what one generator brings back from a run.
type Report struct {
	Plan  Plan
	Index int
	Clock Clock
	Late  bool // The generator's clients were not ready when timing began.
	Early bool // The generator was told to stop before the end.
	CPU   time.Duration

	Timeline []span
	Parts    []part
	Step     int // The timelines' waits are rounded up to every Step-th bucket.

	// The generator's own verdict, on all its calls and on the handoffs it took up.
	Calls, Handoffs int
	Violations      []string
	Failure         string // The first error other than running out of patience.

	Kept     []byte // A history of some of the calls, tenant by tenant, timed by the reference clock.
	Coverage Coverage
}

// fill adds the timeline, in at most half the budget if coarser histograms can
// do that, and then as many calls as fit.
func (r *Report) fill(timeline []span, s sampler, clock *offsets, budget int) {
	for r.Step = 1; ; r.Step *= 2 {
		r.Timeline = coarsened(timeline, r.Step)
		for i, p := range r.Parts {
			r.Parts[i].Timeline = coarsened(p.Timeline, r.Step)
		}
		if len(r.Encode()) <= budget/2 || r.Step == bucketsPerDoubling {
			break
		}
	}
	bare := len(r.Encode())
	for room := max(budget-bare, 0) / leastBytesPerCall; ; {
		var calls []history.Call
		calls, r.Coverage = s.choose(room)
		r.keep(calls, clock)
		size := len(r.Encode())
		if size <= budget || room == 0 {
			return
		}
		room = min(room, len(calls)) * max(budget-bare, 0) / (size - bare) * 49 / 50
	}
}

// keep stores calls in the report, each widened to all the reference time that it may have covered. Widening can
// hide a violation, but never invent one.
func (r *Report) keep(calls []history.Call, clock *offsets) {
	for i := range calls {
		call := &calls[i]
		earliest, _ := clock.reference(call.Sent)
		_, latest := clock.reference(call.Received)
		call.Sent, call.Received = earliest&^(grain-1), (latest+grain-1)&^(grain-1)
		call.Due = call.Sent
	}
	var kept bytes.Buffer
	_ = history.Write(&kept, calls) // A Buffer takes everything.
	r.Kept = kept.Bytes()
}

// Verdict is nil if this generator saw nothing wrong.
func (r *Report) Verdict() error {
	var problems []error
	for _, text := range append([]string{r.Failure}, r.Violations...) {
		if text != "" {
			problems = append(problems, fmt.Errorf("share %d: %s", r.Index, text))
		}
	}
	return errors.Join(problems...)
}

// String is one short line, since there may be a thousand of them to read.
func (r *Report) String() string {
	all, verdict, clock := sum(r.Timeline), "ok", "unknown"
	if r.Verdict() != nil {
		verdict = "FAILED"
	}
	if r.Clock.Known {
		clock = fmt.Sprintf("%.1fms", millis(r.Clock.Worst))
	}
	return fmt.Sprintf("%s: %d requests, %d unanswered, p99 %.1fms, max %.0fms, clock %s",
		verdict, all.Waits.total(), all.Unanswered, millis(all.wait(0.99)), millis(all.Longest), clock)
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

// Encode returns the contents of the report's file.
func (r *Report) Encode() []byte {
	file := bytes.NewBufferString(magic)
	packer := gzip.NewWriter(file)
	packer.Write(codec.Encode(r))
	packer.Close()
	return file.Bytes()
}

// ReadReport loads the report at path.
func ReadReport(path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, err := decodeReport(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

func decodeReport(file io.Reader) (*Report, error) {
	header := make([]byte, len(magic))
	if _, err := io.ReadFull(file, header); err != nil || string(header) != magic {
		return nil, ErrNotReport
	}
	unpacker, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	record, err := io.ReadAll(io.LimitReader(unpacker, maxUnpackedBytes))
	if err != nil {
		return nil, err
	}
	r := new(Report)
	return r, codec.Decode(record, r)
}
