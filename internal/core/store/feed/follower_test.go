package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/view"
)

const interval = 10 * time.Millisecond

// source is a catalog and its feed.
type source struct {
	Feed
	catalog *catalog.Catalog
	now     clock.Instant
}

func newSource() *source {
	s := &source{catalog: catalog.New(), now: clock.Instant(time.Hour)}
	s.commit(catalog.Command{Restart: &catalog.Restart{Cluster: 1, Peers: []ids.Address{"a:1", "b:1", "c:1", "d:1"}}})
	s.change()
	return s
}

func (s *source) commit(command catalog.Command) {
	command.Time = stamp.Second
	if d := s.catalog.Apply(ids.Position{Term: 1, Revision: s.catalog.Applied.Revision + 1}, &command).Delta; d != nil {
		s.Publish(s.now, s.catalog, d)
	}
}

// change registers one more server.
func (s *source) change() {
	n := len(s.catalog.Servers) + 1
	register := &catalog.Register{Lease: time.Second, Seen: s.catalog.Changed, Build: version.Named("")}
	s.commit(catalog.Command{Proposal: &catalog.Proposal{Server: ids.Address(fmt.Sprint("s:", n)), Incarnation: ids.Incarnation(n), Register: register}})
}

func (s *source) catchUp(to *Follower) int { return len(s.CatchUp(s.now, s.catalog, to, interval)) }

// Raft waits while a view is encoded, and every member works out the transit time of every server.
func TestWholeViewIsEncodedOnlyToBeSentAndThenShared(t *testing.T) {
	s := newSource()
	if s.Transit(s.catalog, ids.Position{}) == 0 || s.whole.message != nil {
		t.Fatal("a new server gets no transit time, or its view was encoded to find that")
	}
	s.catchUp(new(Follower))
	first := s.whole.message
	s.change()
	if s.catchUp(new(Follower)) == 0 || first == nil || s.whole.message != first {
		t.Error("two new servers were not sent the same encoding of the view")
	}
}

func TestNewServerIsNotSentAnOldViewThatItsDeltasOutweigh(t *testing.T) {
	s := newSource()
	s.catchUp(new(Follower))
	for range 20 {
		s.change()
	}
	if sent := s.CatchUp(s.now, s.catalog, new(Follower), interval); len(sent) != 1 || s.whole.position != s.catalog.Changed {
		t.Errorf("the server got %d messages; want the present view", len(sent))
	}
}

func TestSmallDeltasGoInOneMessageAndAreRepeatedOnlyOnceTheyMustBeLost(t *testing.T) {
	s := newSource()
	to := &Follower{View: s.catalog.Changed}
	if s.catchUp(to) != 0 || !to.Confirmed() {
		t.Fatal("a server that lacks nothing was sent something")
	}
	s.change()
	s.change()
	if sent, again := s.catchUp(to), s.catchUp(to); sent != 1 || again != 0 || to.Confirmed() {
		t.Fatalf("two deltas took %d messages, and at once %d more", sent, again)
	}
	s.now = s.now.Add(interval + s.Transit(s.catalog, to.View))
	if s.catchUp(to) != 1 {
		t.Error("the lost deltas were not repeated")
	}
}

func TestStreamOfNewDeltasDoesNotPutOffTheRepeatOfALostOne(t *testing.T) {
	s := newSource()
	to := &Follower{View: s.catalog.Changed}
	for range 3 {
		s.change()
		s.SendNew(s.now, s.catalog, to, interval)
		s.now = s.now.Add(interval / 2)
	}
	if s.catchUp(to) == 0 {
		t.Error("the first delta was not repeated")
	}
}

func TestServerThatTheFeedDoesNotReachBackToGetsTheWholeView(t *testing.T) {
	s := newSource()
	to := &Follower{View: s.catalog.Changed}
	s.change()
	s.Feed = Feed{} // The member loads a snapshot.
	s.change()
	if got := s.CatchUp(s.now, s.catalog, to, interval); len(got) != 1 || got[0] != s.whole.message || s.whole.position != s.catalog.Changed {
		t.Errorf("the server got %d messages; want the present view", len(got))
	}
}

func TestRepeatsSlowDownWhileAServerStaysBehind(t *testing.T) {
	s := newSource()
	to := &Follower{View: s.catalog.Changed}
	s.change()
	sent := 0
	for range time.Second / interval {
		sent += s.catchUp(to)
		s.now = s.now.Add(interval)
	}
	if sent < 10 || sent > 20 {
		t.Errorf("one delta was sent %d times in a second", sent)
	}
}

func TestRunOfCreationsReachesAServerAsOneDelta(t *testing.T) {
	s := &source{catalog: catalog.New(), now: clock.Instant(time.Hour)}
	s.commit(catalog.Command{Restart: &catalog.Restart{Cluster: 1, Version: version.Newest, Peers: []ids.Address{"a:1", "b:1", "c:1", "d:1"}}})
	s.change()
	submit := func(op catalog.Operation) {
		s.commit(catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}})
	}
	submit(catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 2, Tenants: 2}})
	view, to := view.New(), &Follower{Address: "s:2", View: s.catalog.Changed}
	view.Follow(s.catalog.Whole())
	for tenant := range ids.TenantID(10) {
		submit(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{100 + tenant}})
	}
	s.change()
	sent := s.CatchUp(s.now, s.catalog, to, interval)
	if len(sent) != 1 || len(sent[0].Deltas) != 2 || len(sent[0].Deltas[0].Groups) != 0 {
		t.Fatalf("ten creations and a registration were sent as %+v", sent)
	}
	if d := sent[0].Deltas; !view.Follow(&d[0]) || !view.Follow(&d[1]) || view.Owners.Len() != 12 {
		t.Errorf("the view has %d tenants", view.Owners.Len())
	}
}
