package sequential

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// History is the commands and reads of any number of goroutines. Its times count from any one moment.
type History struct {
	mu     sync.Mutex
	first  state
	latest Seen
	calls  []porcupine.Operation
}

// NewHistory begins with groups 1 to some number, and none of the model's tenants.
func NewHistory(first Seen) *History {
	h := &History{first: state{Seen: first}, latest: first}
	for id, g := range first.Groups {
		if g.Exists {
			h.first.lastGroup = ids.GroupID(id)
		}
	}
	return h
}

// Draw returns a random command that made sense at the latest read. A transfer has one source, since only that much is atomic.
func (h *History) Draw(random *rand.Rand) Command {
	h.mu.Lock()
	defer h.mu.Unlock()
	var groups []ids.GroupID
	for id, g := range h.latest.Groups {
		if g.Exists {
			groups = append(groups, ids.GroupID(id))
		}
	}
	anyGroup := func() ids.GroupID { return groups[random.IntN(len(groups))] }
	at := random.IntN(Tenants)
	tenant, home := []ids.TenantID{FirstTenant + ids.TenantID(at)}, h.latest.Tenants[at].Group
	if home == 0 {
		home = anyGroup()
	}
	hours, must := h.latest.Tenants[at].Hours+uint8(random.IntN(3)), random.IntN(2) == 0
	if must {
		hours = uint8(len(h.calls) / 16) // A deleted tenant keeps its offset, so only a rising target needs a new one.
	}
	several := []ids.TenantID{FirstTenant, FirstTenant + 1, FirstTenant + 2}[random.IntN(2):]
	choices := []Command{
		{Kind: catalog.Create, Tenants: tenant, Target: home, MustChange: must},
		{Kind: catalog.Create, Tenants: tenant, Target: home, Hours: hours, MustChange: must},
		{Kind: catalog.Create, Tenants: tenant, Target: home, Hours: hours},
		{Kind: catalog.Create, Tenants: several, Target: home, Hours: hours},
		{Kind: catalog.Delete, Tenants: tenant},
		{Kind: catalog.Delete, Tenants: tenant, MustChange: true},
		{Kind: catalog.Delete, Tenants: tenant, MustChange: must},
		{Kind: catalog.Move, Tenants: tenant, Target: anyGroup()},
		{Kind: catalog.Advance, Tenants: tenant, Hours: hours + 1},
		{Kind: catalog.Limit, Tenants: tenant, Limit: 1000 + random.Uint32N(1000)},
		{Kind: catalog.Split, Tenants: tenant, Group: home},
		{Kind: catalog.Merge, Group: anyGroup(), Target: anyGroup()},
		{Kind: []catalog.Kind{catalog.Pin, catalog.Unpin}[random.IntN(2)], Group: anyGroup()},
		{Kind: []catalog.Kind{catalog.Drain, catalog.Undrain}[random.IntN(2)]},
		{Kind: catalog.Handover, Group: anyGroup()},
	}
	return withFlags(choices[random.IntN(len(choices))], random)
}

// withFlags sometimes makes a slip of a command, and sometimes forces it. A jump of over a day is never forced, so that every later
// one is as long.
func withFlags(c Command, random *rand.Rand) Command {
	if c.Kind != catalog.Create && c.Kind != catalog.Advance {
		return c
	}
	switch slip := random.IntN(12); {
	case slip == 0 && c.Hours > 0:
		c.Hours += farHours
	case slip == 1 && c.Hours > 0:
		c.Hours, c.Ancient, c.Force = 0, true, random.IntN(2) == 0
	default:
		c.Force = random.IntN(2) == 0 || c.Hours >= hoursInADay
	}
	return c
}

// Value returns the timestamp that a Create or an Advance names, or zero, in a history that began at some time.
func (c Command) Value(origin time.Time) stamp.Timestamp {
	switch {
	case c.Ancient:
		return 1
	case c.Hours == 0:
		return 0
	}
	return stamp.At(origin.Add(time.Duration(c.Hours) * time.Hour))
}

// RefusalOf returns the result that a refusal's words stand for. The model has no servers, so it cannot judge one that is for want
// of a server.
func RefusalOf(words string) Result {
	uncertain := slices.ContainsFunc([]string{"no live server", "no server can take over", "is not alive"}, func(part string) bool { return strings.Contains(words, part) })
	return Result{Refused: !uncertain, Uncertain: uncertain}
}

// Gave records a command.
func (h *History) Gave(c Command, r Result, began, ended time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls = append(h.calls, porcupine.Operation{Input: c, Output: r, Call: int64(began), Return: int64(ended)})
}

// Saw records a read.
func (h *History) Saw(seen Seen, began, ended time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.latest, h.calls = seen, append(h.calls, porcupine.Operation{Output: seen, Call: int64(began), Return: int64(ended)})
}

// Check returns an error unless some order of the commands, which keeps that of any two that did not overlap, explains every
// result and read. It also returns how many commands succeeded.
func (h *History) Check() (succeeded int, _ error) {
	calls := slices.Clone(h.calls)
	for i, call := range calls {
		switch r, isCommand := call.Output.(Result); {
		case r.Uncertain:
			calls[i].Return = h.lastChanceOf(call)
		case isCommand && !r.Refused:
			succeeded++
		}
	}
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{h.first} }, Step: step}
	verdict, progress := porcupine.CheckOperationsVerbose(model.ToModel(), calls, 0)
	if verdict == porcupine.Ok {
		return succeeded, nil
	}
	longest := slices.MaxFunc(progress.PartialLinearizations()[0], func(a, b []int) int { return len(a) - len(b) })
	var story strings.Builder
	for i, call := range h.calls {
		fmt.Fprintf(&story, "\n%3d %v to %v: %s", slices.Index(longest, i), time.Duration(call.Call), time.Duration(call.Return), describe(call))
	}
	return succeeded, fmt.Errorf("no order explains these; each has its place in the longest that explains some, or -1:%s", story.String())
}

func step(before, input, output any) (after []any) {
	s := before.(state)
	if seen, isRead := output.(Seen); isRead {
		if seen != s.Seen {
			return nil
		}
		return []any{s}
	}
	for _, next := range s.next(input.(Command), output.(Result)) {
		after = append(after, next)
	}
	return after
}

// lastChanceOf returns when an uncertain command can no longer take effect: once a later one that names the same thing has succeeded.
func (h *History) lastChanceOf(uncertain porcupine.Operation) int64 {
	last, c := int64(math.MaxInt64), uncertain.Input.(Command)
	for _, call := range h.calls {
		r, isCommand := call.Output.(Result)
		if isCommand && !r.Uncertain && !r.Refused && call.Call > uncertain.Return && c.meets(call.Input.(Command)) {
			last = min(last, call.Return)
		}
	}
	return last
}

func (c Command) meets(other Command) bool {
	drains := func(c Command) bool { return c.Kind == catalog.Drain || c.Kind == catalog.Undrain }
	sameTenant := slices.ContainsFunc(c.Tenants, func(t ids.TenantID) bool { return slices.Contains(other.Tenants, t) })
	return sameTenant || c.Group != 0 && c.Group == other.Group || drains(c) && drains(other)
}

func describe(call porcupine.Operation) string {
	seen, isRead := call.Output.(Seen)
	if !isRead {
		return fmt.Sprintf("%+v gave %+v", call.Input, call.Output)
	}
	pinned := map[int]bool{}
	for id, g := range seen.Groups {
		if g.Exists {
			pinned[id] = g.Pinned
		}
	}
	return fmt.Sprintf("saw the tenants %+v, the groups and pins %v, and drained %t", seen.Tenants, pinned, seen.Drained)
}
