// Package history records what clients sent and received, and judges that
// record against the oracle's promises. It knows nothing of how the oracle
// works, so a mistake in the design cannot hide itself here too.
// Start reading at [Call] and [Check].
package history

import (
	"fmt"
	"slices"
	"time"
)

// Call is one request for timestamps, as its caller saw it.
//
// All the times of a history are readings of one clock, from any origin.
// Read Sent before asking and Received after the answer: an interval that is
// too wide can only hide a violation, but one too narrow can invent one.
type Call struct {
	Tenant   uint64
	First    uint64        // If Issued, the caller got First..First+Count-1.
	Due      time.Duration // When the caller wanted to ask; waits count from here.
	Sent     time.Duration // When the caller actually asked.
	Received time.Duration // When the call ended, with whatever outcome.
	Client   uint32
	Count    uint32
	Outcome  Outcome
}

// Wait is how long the caller was held up, whether or not it got an answer.
func (c Call) Wait() time.Duration { return c.Received - c.Due }

func (c Call) last() uint64 { return c.First + uint64(c.Count) - 1 }

func (c Call) String() string {
	got := c.Outcome.String()
	if c.Outcome == Issued {
		got = fmt.Sprint(c.First)
		if c.Count != 1 {
			got = fmt.Sprintf("%d values from %d", c.Count, c.First)
		}
	}
	return fmt.Sprintf("client %d, tenant %d, sent at %v, received at %v: %s",
		c.Client, c.Tenant, c.Sent, c.Received, got)
}

// Outcome is how a call ended. Its values are stored in files.
type Outcome uint8

const (
	Issued  Outcome = iota // The caller received its timestamps.
	GaveUp                 // The call's deadline passed, or the call got a retryable refusal.
	Unknown                // The caller was told that the tenant does not exist.
	Failed                 // The caller got any other error.
)

var outcomeNames = []string{"issued", "gave_up", "unknown", "failed"}

func (o Outcome) valid() bool { return int(o) < len(outcomeNames) }

func (o Outcome) String() string {
	if !o.valid() {
		return fmt.Sprintf("outcome(%d)", uint8(o))
	}
	return outcomeNames[o]
}

// UnmarshalText is the inverse of String.
func (o *Outcome) UnmarshalText(text []byte) error {
	i := slices.Index(outcomeNames, string(text))
	if i < 0 {
		return fmt.Errorf("outcome %q is not one of %v", text, outcomeNames)
	}
	*o = Outcome(i)
	return nil
}
