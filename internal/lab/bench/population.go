package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// A population's calls have one of these as their history.Call.Client.
	resident, newcomer = 0, 1
	// birthsAtOnce is how many clients a population makes at a time, before the measurement.
	birthsAtOnce = 16
	// residentTimeout is when a call gives up, beyond the length of the run.
	residentTimeout = 15 * time.Second
)

// populationPlan is one process's part of a ClientsConfig.
type populationPlan struct {
	Store                   []string
	Source                  net.IP // One IP has too few ports for a whole fleet.
	Certificates            string // Empty without TLS.
	Clients, Tenants, Owned int
	Rate, Births            float64
	Duration                time.Duration
}

// population is the Go clients of one process.
type population struct {
	populationPlan
	busy sync.WaitGroup

	mu    sync.Mutex
	alive []*inhabitant
	calls []history.Call
}

// inhabitant is a client that asks for some consecutive tenants.
type inhabitant struct {
	Client
	first int
	calls sync.WaitGroup
}

// HoldPopulation is one of the processes of RunClients. It reads its plan, makes its clients, writes a line, reads when to
// begin, and at the end writes a line with the CPU time that it has used in the planned time, and its history.
func HoldPopulation(ctx context.Context, in io.Reader, out io.Writer) error {
	p, orders := new(population), json.NewDecoder(in)
	if err := orders.Decode(&p.populationPlan); err != nil {
		return err
	}
	if err := p.settle(ctx); err != nil {
		return err
	}
	defer deferCollection()()
	fmt.Fprintln(out)
	var begin time.Duration
	if err := orders.Decode(&begin); err != nil {
		return err
	}
	before, _ := cluster.OwnUsage()
	ctx, cancel := context.WithTimeout(ctx, begin-Now()+p.Duration+residentTimeout)
	defer cancel()
	p.busy.Go(func() { p.repeat(begin, p.Rate, func(_ int, due time.Duration) { p.askResident(ctx, due) }) })
	p.busy.Go(func() { p.repeat(begin, p.Births, func(i int, due time.Duration) { _ = p.replace(ctx, i, due) }) }) // The history has the errors.
	time.Sleep(begin + p.Duration - Now())
	after, _ := cluster.OwnUsage()
	p.busy.Wait()
	fmt.Fprintln(out, int64(after-before))
	return history.Write(out, p.calls)
}

// settle makes the first clients, and has each learn its tenants' routes.
func (p *population) settle(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p.alive = make([]*inhabitant, p.Clients)
	for first := range birthsAtOnce {
		p.busy.Go(func() {
			for i := first; i < p.Clients && ctx.Err() == nil; i += birthsAtOnce {
				err := p.replace(ctx, i, Now())
				for own := 1; own < p.Owned && err == nil; own++ {
					err = p.ask(ctx, p.alive[i], own, resident, Now())
				}
				if err != nil {
					fail(err)
				}
			}
		})
	}
	p.busy.Wait()
	return context.Cause(ctx)
}

// repeat starts goroutines at random moments, whether or not the earlier ones have ended.
func (p *population) repeat(begin time.Duration, rate float64, act func(i int, due time.Duration)) {
	for i, due := 0, begin; rate > 0 && due < begin+p.Duration; i++ {
		time.Sleep(due - Now())
		at := due
		p.busy.Go(func() { act(i, at) })
		due += seconds(rand.ExpFloat64() / rate)
	}
}

// replace makes a client. Once that has its first timestamp, it takes the place of the oldest.
func (p *population) replace(ctx context.Context, i int, due time.Duration) error {
	var options []tso.Option
	if p.Certificates != "" {
		options = append(options, tso.WithCertificates(p.Certificates))
	}
	client, err := tso.Dial(dial.WithSource(dial.Unguarded(ctx), &net.TCPAddr{IP: p.Source}), p.Store, options...)
	if err != nil {
		p.record(history.Call{Client: newcomer, Due: due, Sent: due, Received: Now(), Outcome: history.Failed})
		return err
	}
	n := &inhabitant{Client: oracleClient{client}, first: rand.N(p.Tenants)}
	err = p.ask(ctx, n, 0, newcomer, due)
	p.mu.Lock()
	old := p.alive[i%p.Clients]
	p.alive[i%p.Clients] = n
	p.mu.Unlock()
	if old != nil {
		old.calls.Wait()
		old.Close()
	}
	return err
}

func (p *population) askResident(ctx context.Context, due time.Duration) {
	p.mu.Lock()
	n := p.alive[rand.N(p.Clients)]
	n.calls.Add(1)
	p.mu.Unlock()
	defer n.calls.Done()
	_ = p.ask(ctx, n, rand.N(p.Owned), resident, due) // The history has the error.
}

func (p *population) ask(ctx context.Context, n *inhabitant, own int, kind uint32, due time.Duration) (err error) {
	call := history.Call{Tenant: uint64((n.first+own)%p.Tenants + 1), Client: kind, Count: 1, Due: due, Sent: Now()}
	call.First, call.Outcome, err = n.Next(ctx, call.Tenant)
	call.Received = Now()
	p.record(call)
	return err
}

func (p *population) record(call history.Call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls = append(p.calls, call)
}
