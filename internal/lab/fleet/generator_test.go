package fleet

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/history"
)

// counter is an oracle for as long as everyone asks the same one.
type counter struct{ last atomic.Uint64 }

func (c *counter) Messages() uint64 { return 0 }
func (c *counter) Close() error     { return nil }
func (c *counter) Next(context.Context, uint64) (uint64, history.Outcome, error) {
	return c.last.Add(1), history.Issued, nil
}

// generate runs a share against each counter. The share of a nil one never starts.
func generate(t *testing.T, counters ...*counter) *Run {
	t.Parallel()
	config := Config{
		Workload: bench.NewWorkload(len(counters), 5, 600), Start: time.Now().Add(time.Second / 2), Duration: 2 * time.Second,
		Handoffs: 50, Slow: time.Second, ReportBytes: roomy, Progress: io.Discard,
	}
	for range counters {
		free, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		config.Peers = append(config.Peers, free.LocalAddr().String())
		free.Close()
	}
	var running sync.WaitGroup
	var mu sync.Mutex
	var reports []*Report
	for i, c := range counters {
		if c == nil {
			continue
		}
		config := config
		config.Workload.Share = bench.Share{Index: i, Of: len(counters)}
		config.Dial = func(context.Context) (bench.Client, error) { return c, nil }
		running.Go(func() {
			r, err := Generate(t.Context(), config)
			if err != nil {
				t.Error(err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			reports = append(reports, r)
		})
	}
	running.Wait()
	return merged(t, reports...)
}

func TestASplitBrainThatNoMachineCanSeeIsFoundByChainsAndByClocks(t *testing.T) {
	deposed, successor := new(counter), new(counter)
	successor.last.Store(1 << 40)
	run := generate(t, successor, deposed)
	if run.crossed == nil || run.crossed.Kind != history.Backward {
		t.Errorf("the merged histories gave %v; want a backward timestamp", run.crossed)
	}
	if run.Verdict == nil || !strings.Contains(run.Verdict.Error(), "share 1: broken chain") {
		t.Errorf("the verdict is %v; want a broken chain at the deposed primary's client", run.Verdict)
	}
}

func TestTheReferenceTimeGoesRoundADeadGenerator(t *testing.T) {
	// Share 1 is the parent of share 9, whose other peer is share 0.
	c := new(counter)
	run := generate(t, c, nil, c, c, c, c, c, c, c, c)
	f := run.Summary(nil).Figures
	if run.Verdict != nil || f.Value("generators_missing") != 1 || f.Value("clocks_unbounded") != 0 || f.Value("handoffs_checked") == 0 {
		t.Errorf("got %v and\n%v", run.Verdict, f)
	}
}

func TestWithoutTheReferenceTheOthersFinishAndSaySo(t *testing.T) {
	c := new(counter)
	run := generate(t, nil, c, c)
	f := run.Summary(nil).Figures
	if run.Verdict != nil || f.Value("clocks_unbounded") != 2 || f.Value("handoffs_checked") == 0 {
		t.Errorf("got %v and\n%v", run.Verdict, f)
	}
}
