package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func countToStore(sends []Send) int {
	return len(slices.DeleteFunc(sends, func(send Send) bool { return !send.ToStore || send.Stream }))
}

// 50,000 clients that each ask five times a second are more than a store can bear.
func TestQuietClientAsksAStoreWithNoNewsOnceASecond(t *testing.T) {
	for _, silent := range []bool{true, false} {
		s, revision, primary := begin(t), ids.Revision(10), ids.Address("primary")
		network := func(to ids.Address, r wire.Request) {
			switch {
			case to == "successor":
				s.issue(r, 200)
			case to == "store" && !silent:
				revision++ // Other groups keep moving.
				s.redirect(r, revision, primary, "standby")
			}
		}
		call := s.call(1)
		s.live(5*time.Second, network)
		if n := countToStore(s.record(20*time.Second, network)); n < 19 || n > 21 {
			t.Errorf("asked the store %d times in 20 s (silent: %v)", n, silent)
		}
		silent, primary = false, "successor"
		s.live(1100*ms, network)
		s.expect(call, 200)
	}
}

func TestIdleClientPollsASilentStoreAboutOnceASecond(t *testing.T) {
	s := newFixture(t, Config{Cluster: 7, Store: []ids.Address{"a", "b", "c", "d", "e", "f"}})
	for end := s.at.Add(time.Minute); s.at < end; {
		wait := s.core.Poll(s.at, 1)
		s.flush()
		s.pass(wait)
	}
	if n := len(s.take()); n < 30 || n > 80 {
		t.Errorf("sent %d polls in a minute", n)
	}
}
