package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	// LookInterval is store.SupersedeInterval. To import that would link Raft into every program that uses package admin.
	LookInterval = 250 * time.Millisecond
	// lookTimeout is how long an old member has to answer. Under TLS that takes five round trips, of up to 2 s.
	lookTimeout = 12 * time.Second
	// longestNap is the most that may pass between two beats of a Watch, unless its process was paused.
	longestNap = 4 * LookInterval
)

// Watch keeps looking at the addresses that a restore replaces. The rule is that a restore goes ahead only if a fresh look at
// every address has decided, and nothing that has taken a connection is unaccounted for. A decided look does not prove that the
// old cluster has stopped, because a member may merely be cut off. See spec/goahead.pml.
type Watch struct {
	lookout *Lookout

	mu    sync.Mutex
	posts []*post
	beat  clock.Instant
	woke  clock.Instant // When a pause of this process last ended. Looks that began before then show nothing.
}

// post is what the looks at one address have shown.
type post struct {
	address ids.Address
	last    look
	began   clock.Instant // When the last look that has ended began.

	// owed says that a process has taken a connection, and has yet to show that it is harmless. If it vanishes instead, it may
	// have served until then, or serve on out of reach. So only an answer settles this: one about owedBy, if that is known.
	owed   bool
	left   bool // It has vanished, so whatever answers next may be another process.
	owedBy ids.ClusterID
	why    string        // The last reason for which a look was undecided.
	known  ids.ClusterID // The harmless cluster that has last answered, if any.
	benign bool          // The last process that answered was harmless, and has not been seen to end.
}

// Watch looks for clusters with a backup's tenants, until ctx ends.
func (c *Lookout) Watch(ctx context.Context, b *catalog.Backup) *Watch {
	// Replaced has only as many as the new members can keep calling.
	addresses := report.List(append(b.Replaced(0), b.Predecessors...), func(p catalog.Predecessor) ids.Address { return p.Member })
	slices.Sort(addresses)
	w := &Watch{lookout: c, beat: clock.Now()}
	w.posts = report.List(slices.Compact(addresses), func(address ids.Address) *post { return &post{address: address} })
	for _, p := range w.posts {
		go func() {
			for w.lookOnce(ctx, p, b) {
				dial.Sleep(ctx, LookInterval)
			}
		}()
	}
	go func() {
		for dial.Sleep(ctx, LookInterval) {
			w.locked(func() {})
		}
	}()
	return w
}

// locked runs f under the lock, once any pause of this process has been noticed.
func (w *Watch) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := clock.Now()
	if !w.beat.Within(longestNap, now) {
		w.woke = now
	}
	w.beat = now
	f()
}

// lookOnce looks at an address, and reports whether another look could change anything.
func (w *Watch) lookOnce(watching context.Context, p *post, b *catalog.Backup) (again bool) {
	ctx, cancel := context.WithTimeout(watching, lookTimeout)
	defer cancel()
	began := clock.Now()
	conn, seen := knock(ctx, string(p.address))
	if conn != nil {
		w.locked(func() { p.owed = p.owed || !p.benign })
		seen = w.lookout.ask(ctx, conn, string(p.address), b, func(id ids.ClusterID) { w.locked(func() { p.noteCluster(id) }) })
	}
	if watching.Err() != nil {
		return false
	}
	if seen.finding == unknownOrigin && w.lookout.Overrule {
		seen.finding = harmless
	}
	w.locked(func() { p.note(seen, began) })
	return seen.finding != survivor && seen.finding != unknownOrigin
}

// noteCluster takes in that a look has met a cluster, which it has yet to examine.
func (p *post) noteCluster(id ids.ClusterID) {
	if id != p.known {
		p.owed, p.owedBy = true, cmp.Or(p.owedBy, id)
	}
}

// note takes in a look that has ended.
func (p *post) note(seen look, began clock.Instant) {
	p.last, p.began = seen, began
	switch seen.finding {
	case undecided:
		p.why, p.owed, p.owedBy = seen.why, p.owed || seen.cluster != 0, cmp.Or(p.owedBy, seen.cluster)
	case vacant, silent:
		p.benign, p.left = false, p.owed
		if !p.owed {
			p.why = ""
		}
	case harmless:
		p.known, p.benign = seen.cluster, true
		if p.owedBy == 0 && !p.left || p.owedBy != 0 && p.owedBy == seen.cluster {
			p.owed, p.left, p.owedBy, p.why = false, false, 0, ""
		}
	}
}

// isClear reports whether a look that began since some time has decided that nothing at the address stands in the way.
func (p *post) isClear(since clock.Instant) bool {
	return p.began >= since && !p.owed && slices.Contains([]finding{vacant, silent, harmless}, p.last.finding)
}

// Survivors returns an error if a cluster with the same tenants has answered.
func (w *Watch) Survivors() error {
	var addresses []string
	note := " (of unknown origin; if it has never had these tenants, give --overrule)"
	w.locked(func() {
		for _, p := range w.posts {
			if p.last.finding == survivor {
				note = ""
			}
			if p.last.finding == survivor || p.last.finding == unknownOrigin {
				addresses = append(addresses, string(p.address))
			}
		}
	})
	if len(addresses) == 0 {
		return nil
	}
	return refuse("the old cluster is still running, at %s%s; two clusters would issue the same timestamps\n"+
		"stop all of it for good, then retry; or to rehearse, give --drill in place of --old-cluster-stopped", strings.Join(addresses, ", "), note)
}

// Silent reports whether nothing at all answered the last look at an address.
func (w *Watch) Silent(address ids.Address) (is bool) {
	w.locked(func() {
		is = slices.ContainsFunc(w.posts, func(p *post) bool { return p.address == address && p.last.finding == silent })
	})
	return is
}

// unclear returns the addresses that hold the restore, if it was first asked for at some time.
func (w *Watch) unclear(asked clock.Instant) (holding []post) {
	w.locked(func() {
		for _, p := range w.posts {
			// An address that is vouched for still has time to show that the operator is wrong.
			vouched := slices.Contains(w.lookout.Gone, p.address) && (p.began >= asked || !asked.Within(unreachableAfter, w.beat))
			if !vouched && !p.isClear(max(asked, w.woke)) {
				holding = append(holding, *p)
			}
		}
	})
	return holding
}

// Clear is a Gate. It returns nil once fresh looks have decided every address, both before lastly and after it. It gives up
// when lookTimeout has passed and some look has failed, or when ctx ends.
func (w *Watch) Clear(ctx context.Context, lastly func() error) error {
	for asked := clock.Now(); ; {
		holding := w.unclear(asked)
		if len(holding) == 0 {
			if err := lastly(); err != nil {
				return err
			}
			holding = w.unclear(asked)
		}
		if w.Survivors() != nil {
			dial.Sleep(ctx, LookInterval) // The other members then complete the message.
			return w.Survivors()
		}
		if len(holding) == 0 {
			return nil
		}
		failed := slices.ContainsFunc(holding, func(p post) bool { return p.why != "" })
		if failed && !asked.Within(lookTimeout, clock.Now()) {
			return refusal(errUndecided(holding).Error())
		}
		if !dial.Sleep(ctx, retryPause) {
			return errors.Join(ctx.Err(), errUndecided(holding))
		}
	}
}

// Doubts says what the looks so far could not tell, or returns nil.
func (w *Watch) Doubts() error {
	holding := slices.DeleteFunc(w.unclear(0), func(p post) bool { return !p.owed && p.why == "" })
	if len(holding) == 0 {
		return nil
	}
	return errUndecided(holding)
}

func errUndecided(holding []post) error {
	var lines, addresses []string
	for _, p := range holding {
		line := fmt.Sprintf("  %s: %s", p.address, cmp.Or(p.why, "the look at it has not ended"))
		if p.owed && p.last.finding != undecided && p.why != "" {
			line += "; it has since stopped, or been cut off"
		}
		lines, addresses = append(lines, line), append(addresses, string(p.address))
	}
	return fmt.Errorf("the restore is held, since it cannot tell whether the old cluster still runs:\n%s\n"+
		"stop what runs there, or let it answer, and repeat the command; or, if you have checked that nothing there has had these tenants "+
		"or can serve again, add --gone %s", strings.Join(lines, "\n"), strings.Join(addresses, ","))
}
