package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

const founder, sibling ids.ClusterID = 5, 7

func restoredAt(at stamp.Timestamp, ancestry ...ids.ClusterID) *catalog.Descent {
	return &catalog.Descent{Live: true, Ancestry: ancestry, Restored: at}
}

func (s *fixture) tellDescent(descent *catalog.Descent) {
	next := &msg.NextMark{Shown: s.memory.Mark, Mark: trail.Mark{Limit: s.memory.Mark.Limit + 1}}
	s.Step(s.at, "a", &msg.Message{NextMark: next, Descent: descent})
}

// restartWith starts another process, which is given the same cluster's ID and some files.
func (s *fixture) restartWith(memories ...Memory) {
	config := s.config
	config.Memories = memories
	s.Server = assert.Must(New(config))
}

func TestServerIsAWitnessAgainstAReplacedStoreThatCallsFromOtherAddresses(t *testing.T) {
	s := begin(t)
	s.tellDescent(restoredAt(100, founder))
	s.Step(s.at, "elsewhere", &msg.Message{Cluster: founder, Membership: &view.Membership{}})
	told := s.sent(func(m *msg.Message) bool { return m.Replacement != nil })
	if told == nil || told.Cluster != founder || !told.Replacement.Replaces(founder, catalog.Descent{}) {
		t.Errorf("it sent %+v", told)
	}
}

func TestServerThatIsGivenAReplacedClustersIDJoinsOnlyOnceItIsOverruled(t *testing.T) {
	s := begin(t)
	s.restartWith(Memory{Cluster: sibling, Descent: restoredAt(100, 1)})
	answer := &msg.Message{Cluster: 1, Replies: []wire.Reply{{Cluster: 1, Verdict: wire.Redirected}}}
	s.Step(s.at, "a", answer)
	if s.choice.cluster != 0 || s.Ready(s.at) != s.refusal.why {
		t.Fatalf("it has chosen cluster %d, and says %q", s.choice.cluster, s.Ready(s.at))
	}
	s.Step(s.at, "a", &msg.Message{Cluster: 1, Overruled: sibling})
	s.Step(s.at, "a", answer)
	if s.choice.cluster != 1 {
		t.Errorf("once overruled, it has chosen cluster %d", s.choice.cluster)
	}
}

func TestRestoreThatAServerHasSeenOutlivesOneThatFastClocksDated(t *testing.T) {
	s, earlier := begin(t), Memory{Cluster: sibling, Descent: restoredAt(900, founder)}
	s.config.Memories = []Memory{earlier}
	s.tellDescent(&catalog.Descent{})
	s.tellDescent(restoredAt(100, founder))
	s.restartWith(s.Memory(), earlier)
	if own, other := s.whyNotJoin(1, nil), s.whyNotJoin(sibling, nil); own != nil || other == nil {
		t.Errorf("of its own cluster it says %v, and of the earlier one %v", own, other)
	}
}

// releasedFile is what release 0.3.0 saves of cluster 1, which has no descent.
func releasedFile() Memory {
	return Memory{Cluster: 1, Mark: trail.Mark{Limit: 50}, Membership: view.Membership{Members: members}}
}

func laterRestore(at ...ids.Address) Memory {
	return Memory{Cluster: sibling, Mark: trail.Mark{Limit: 200}, Membership: view.Membership{Members: at}, Descent: restoredAt(100, founder)}
}

// joinsOn reports whether a server that is given cluster 1's ID has chosen it, once a member has answered with a descent.
func (s *fixture) joinsOn(told *catalog.Descent) bool {
	s.Step(s.at, "a", &msg.Message{Cluster: 1, Descent: told, Replies: []wire.Reply{{Cluster: 1, Verdict: wire.Redirected}}})
	return s.choice.cluster == 1
}

func TestServerJoinsNoEarlierRestoreOfTheSameTenants(t *testing.T) {
	earlier := releasedFile()
	earlier.Descent = restoredAt(40, founder)
	for name, c := range map[string]struct {
		files []Memory
		told  *catalog.Descent
		joins bool
	}{
		"it has no file of it":               {[]Memory{laterRestore("x")}, earlier.Descent, false},
		"its file is of 0.3.0":               {[]Memory{laterRestore("x"), releasedFile()}, earlier.Descent, false},
		"and so are the members":             {[]Memory{laterRestore(members...), releasedFile()}, nil, false},
		"the member has an empty disk":       {[]Memory{laterRestore("x"), earlier}, &catalog.Descent{}, false},
		"but it joins a later restore":       {[]Memory{laterRestore("x")}, restoredAt(300, founder), true},
		"and one that 0.3.0 has since saved": {[]Memory{releasedFile(), laterRestore(members...)}, nil, true},
	} {
		s := begin(t)
		s.restartWith(c.files...)
		if joins := s.joinsOn(c.told); joins != c.joins {
			t.Errorf("%s: it joins: %t; want %t", name, joins, c.joins)
		}
	}
}

// Release 0.3.0 saved both files, and the founder's seems the later. Either the operator returned to it, or its clocks were fast.
func TestFileFromTheFutureReplacesNoClusterThatWasRestoredFromIt(t *testing.T) {
	founders := Memory{Cluster: founder, Mark: trail.Mark{Limit: 900, Command: trail.Step{Revision: 1}}, Membership: releasedFile().Membership}
	for wall, want := range map[stamp.Timestamp]bool{60: true, 1000: false} {
		s := begin(t)
		s.restartWith(founders, releasedFile())
		s.Tick(s.at, wall)
		if joins := s.joinsOn(restoredAt(40, founder)); joins != want {
			t.Errorf("at %d it joins: %t; want %t", wall, joins, want)
		}
	}
}

// The server is then down until the clocks have passed that file's mark.
func TestFileFromTheFutureStandsAgainstNoDescendantThatTheServerHasSinceBeenIn(t *testing.T) {
	founders := Memory{Cluster: founder, Mark: trail.Mark{Limit: 900, Command: trail.Step{Revision: 1}}, Membership: releasedFile().Membership}
	s := begin(t)
	s.config.Memories = []Memory{founders}
	s.tellDescent(restoredAt(40, founder))
	s.restartWith(founders, s.Memory())
	s.Tick(s.at, 1000)
	if !s.joinsOn(restoredAt(40, founder)) {
		t.Errorf("it says %v", s.refusal.why)
	}
}

// answerChoice has a member of cluster 1 answer all of the server's questions.
func (s *fixture) answerChoice(told *catalog.Descent) {
	var replies []wire.Reply
	for i := range members {
		replies = append(replies, wire.Reply{ID: s.choice.firstID + wire.RequestID(i), Cluster: 1, Verdict: wire.Redirected})
	}
	s.Step(s.at, "a", &msg.Message{Cluster: 1, Descent: told, Replies: replies})
}

func TestServerJoinsNoClusterThatItCannotTellFromOneThatItWouldRefuse(t *testing.T) {
	own := Memory{Cluster: founder, Membership: view.Membership{Members: members}, Descent: &catalog.Descent{Live: true}}
	unsure, empty, stranger := &catalog.Descent{Unsure: true}, &catalog.Descent{}, &catalog.Descent{Live: true}
	for name, c := range map[string]struct {
		given  ids.ClusterID
		files  []Memory
		unread []UnreadFile
		told   []*catalog.Descent
		joins  bool
	}{
		"a member may lag":                     {files: []Memory{own}, told: []*catalog.Descent{unsure}},
		"and its cluster may be a sibling":     {given: 1, files: []Memory{laterRestore("x")}, told: []*catalog.Descent{unsure}},
		"which the server knew only as empty":  {given: 1, files: []Memory{laterRestore("x"), {Cluster: 1, Descent: empty}}},
		"a released member lags, and is last":  {files: []Memory{own}, told: []*catalog.Descent{stranger, empty}},
		"a released member lags, and is first": {files: []Memory{own}, told: []*catalog.Descent{empty, stranger, empty}},
		"only a server answers":                {files: []Memory{own}, told: []*catalog.Descent{nil}},
		"its file is damaged":                  {unread: []UnreadFile{{Cluster: founder}}, told: []*catalog.Descent{stranger}},
		"its latest file is damaged":           {files: []Memory{{Cluster: 1, Descent: stranger}}, unread: []UnreadFile{{Cluster: sibling}}, told: []*catalog.Descent{stranger}},

		"though not if that is an earlier file":     {files: []Memory{{Cluster: 1, Descent: stranger}}, unread: []UnreadFile{{Cluster: sibling, Place: 1}}, told: []*catalog.Descent{stranger}, joins: true},
		"but it joins a store that is surely empty": {files: []Memory{own}, told: []*catalog.Descent{unsure, empty}, joins: true},
		"and any, if it has no file":                {told: []*catalog.Descent{unsure}, joins: true},
		"and the cluster of its damaged file":       {unread: []UnreadFile{{Cluster: 1}, {Cluster: founder}}, told: []*catalog.Descent{stranger}, joins: true},
		"and one that was restored from that":       {unread: []UnreadFile{{Cluster: founder}}, told: []*catalog.Descent{restoredAt(9, founder)}, joins: true},
	} {
		s := begin(t)
		s.config.Cluster, s.config.Unread = c.given, c.unread
		s.restartWith(c.files...)
		for _, told := range c.told {
			s.answerChoice(told)
		}
		if joins := s.choice.cluster == 1; joins != c.joins {
			t.Errorf("%s: it joins: %t; want %t", name, joins, c.joins)
		}
	}
}
