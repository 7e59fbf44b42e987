package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/distort"
)

// No log may reach an assertion, break an invariant, or leave a snapshot that does not load. The entries repeat IDs, and
// have empty and huge fields that no shell would let through. Fuzz with -fuzzminimizetime 0.
func FuzzSequencesOfEntries(f *testing.F) {
	for i, seed := range distort.Seeds(16, 1500) {
		f.Add(seed, i%4 != 0)
	}
	f.Fuzz(func(t *testing.T, data []byte, initialised bool) {
		choices := distort.New(data[:min(len(data), 4000)])
		a := &adversary{Rand: rand.New(choices)}
		backup, _ := eventful(t).Backup()
		if initialised {
			a.fixture = eventful(t)
		} else {
			a.fixture = formed(t, "", "", "")
		}
		a.kept = nil
		w := newChecker(a.fixture)
		for !choices.Spent() && len(a.Groups) < 100 { // Thousands of groups would only slow the search.
			w.followerAgrees(w.commitWithTwin(a.careless(backup)).Delta)
		}
		w.newEraIfBegun()
		w.settle()
	})
}

// careless draws a command whose operations share a few IDs, and then distorts it.
func (a *adversary) careless(backup *Backup) (cmd Command) {
	var drawn Command
	switch {
	case len(a.Groups) > 0:
		drawn = a.next()
	case a.IntN(4) == 0:
		drawn.Submit = &Submit{Operations: []Operation{{Kind: Init, Initial: Initial{Groups: 2, Tenants: 12}}}}
	default:
		drawn.Submit = &Submit{Operations: []Operation{{Kind: Restore, Backup: backup, To: dawn}}}
	}
	assert.NoError(codec.Decode(codec.Encode(drawn), &cmd)) // The adversary keeps the original, to send it again.
	if cmd.Submit != nil {
		for i := range cmd.Submit.Operations {
			op := &cmd.Submit.Operations[i]
			op.ID, op.Event = pick(a, []uint64{0, 1, 2, a.drawn, a.drawn, a.drawn}), &Event{}
			op.Basis = pick(a, []*ids.Position{nil, new(a.Applied), new(a.Changed)})
		}
	}
	cmd.Time = a.now
	for range pick(a, []int{0, 0, 1, 1, 2, 4}) {
		distort.Field(a.Rand, &cmd)
	}
	if codec.Decode(codec.Encode(cmd), new(Command)) != nil { // A damaged table of tenants is refused before it can enter a log.
		return a.careless(backup)
	}
	a.now = cmd.Time
	return cmd
}
