package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// sliceLength is the grain at which waits are kept once their episode has been judged.
	sliceLength = 100 * time.Millisecond
	// minTraffic is the share of the offered rate that a run must answer. It is no higher because, during an outage, a
	// transaction's commit is not sent until its start is answered.
	minTraffic = 0.5
	// One episode in feltOdds, at least, must make some call wait for half a lease.
	feltOdds = 5
)

// Result is what a run did and found. It grows with episodes, not with calls.
type Result struct {
	Config
	span
	Episodes   []*Episode
	Violations []error

	Issued, Faults, Transfers int
	Felt                      int // Episodes in which a call waited for half a lease.
	LongestWait, Recovery     time.Duration

	processes []*cluster.Process
	waits     []time.Duration // For each slice of time, the longest wait of the calls that were due in it.
}

func newResult(config Config, c *cluster.Cluster, began time.Duration) *Result {
	return &Result{Config: config, span: span{began, began}, processes: append(c.Processes(), c.Agents()...)}
}

func (r *Result) add(e *Episode, calls []history.Call) {
	r.End, r.Episodes, r.Violations = e.End, append(r.Episodes, e), append(r.Violations, e.Violations...)
	r.LongestWait, r.Recovery = max(r.LongestWait, e.LongestWait), max(r.Recovery, e.Recovery)
	r.Faults += len(e.Faults)
	// An agent's callers do not count, or the fault that every episode deals an agent would hide that the others hit nothing.
	felt := func(c history.Call) bool {
		return c.Wait() >= r.Lease/2 && loadNames[c.Client/clientsPerLoad] != "agent"
	}
	if slices.ContainsFunc(calls, felt) || len(e.Faults) > 0 && e.Faults[0].agent != "" && r.Only != nil {
		r.Felt++
	}
	for _, t := range e.Transfers {
		if t.Done {
			r.Transfers++
		}
	}
	r.waits = append(r.waits, make([]time.Duration, int(r.Length()/sliceLength)+1-len(r.waits))...)
	for _, call := range calls {
		slice := &r.waits[(call.Due-r.Start)/sliceLength]
		*slice = max(*slice, call.Wait())
		if call.Outcome == history.Issued {
			r.Issued++
		}
	}
}

// Length is how long the run took.
func (r *Result) Length() time.Duration { return r.End - r.Start }

// Err is nil if every promise held, and the run had enough traffic, faults and transfers to mean something.
func (r *Result) Err() error {
	switch {
	case len(r.Violations) > 0:
		return errors.Join(r.Violations...)
	case r.Issued == 0 || float64(r.Issued) < minTraffic*r.Rate*r.Length().Seconds():
		return fmt.Errorf("too little traffic to judge by: %d answers in %v", r.Issued, r.Length().Round(time.Second))
	case r.Felt*feltOdds < len(r.Episodes):
		return fmt.Errorf("the faults hit nothing: clients felt only %d of %d episodes", r.Felt, len(r.Episodes))
	case r.Transfers == 0:
		return errors.New("no transfer was completed; run for longer")
	}
	return nil
}

// Command is the command line that draws the same faults again.
func (c Config) Command() string {
	command := fmt.Sprintf("tso-lab chaos --seed %d --duration %v --members %d --servers %d --groups %d --tenants %d --lease %v --clients %d --rate %g",
		c.Seed, c.Duration, c.Members, c.Servers, c.Groups, c.Tenants, c.Lease, c.Clients, c.Rate)
	if c.Strict {
		command += " --strict"
	}
	if c.Secure {
		command += " --secure"
	}
	if len(c.Only) > 0 {
		command += " --only " + strings.Join(c.Only, ",")
	}
	return command
}
