package server

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// takeRenewals empties the outbox of messages, and returns its renewals.
func (s *fixture) takeRenewals() (renewals []msg.Addressed) {
	s.noteRenewal()
	renewals, s.Outbox.Messages = slices.DeleteFunc(s.Outbox.Messages, func(m msg.Addressed) bool { return m.Message.Renew == nil }), nil
	return renewals
}

// grantEach answers some renewals, as their members would.
func (s *fixture) grantEach(renewals []msg.Addressed) {
	for _, m := range renewals {
		s.Step(s.at, m.To, &msg.Message{Grant: grantOf(m.Message.Renew)})
	}
}

func grantOf(r *msg.Renew) *msg.Grant {
	return &msg.Grant{Incarnation: r.Incarnation, Round: r.Round, Nonce: r.Nonce, Link: r.Links.Last(), CanCommit: true}
}

// askTogether makes some requests in one batch, and returns the renewals that they bring.
func (s *fixture) askTogether(requests int) []msg.Addressed {
	s.BeginBatch()
	for range requests {
		s.ask(wire.Request{Tenant: 1})
	}
	s.EndBatch(s.at)
	return s.takeRenewals()
}

// beginOnPath returns a server at rest whose last round took roundTrip.
func beginOnPath(t *testing.T, roundTrip time.Duration) *fixture {
	s := beginAtRest(t)
	s.at = s.at.Add(time.Millisecond)
	renewals := s.askTogether(1)
	s.at = s.at.Add(roundTrip)
	s.grantEach(renewals)
	s.expect(wire.Issued)
	return s
}

func (s *fixture) expectIssued(want int) {
	s.Helper()
	got := s.takeAnswers()
	if issued := len(slices.DeleteFunc(got, func(r wire.Reply) bool { return r.Verdict != wire.Issued })); issued != want {
		s.Fatalf("%d requests got values; want %d", issued, want)
	}
}

func TestOneRoundConfirmsAllTheRequestsOfABatch(t *testing.T) {
	s := beginOnPath(t, time.Millisecond)
	s.grantEach(s.askTogether(5))
	s.expectIssued(5)
}

func TestRoundsOverlapAndEachConfirmsOnlyTheRequestsBeforeIt(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	s := beginOnPath(t, roundTrip)
	var rounds [][]msg.Addressed
	for i := range 4 {
		rounds = append(rounds, s.askTogether(1))
		if len(rounds[i]) != len(members) {
			t.Fatalf("with %d rounds on their way, a request brought %d renewals", i, len(rounds[i]))
		}
		s.at = s.at.Add(roundTrip / 4)
	}
	if fifth := s.askTogether(1); len(fifth) > 0 {
		t.Fatal("a fifth round began")
	}
	for _, round := range rounds {
		s.grantEach(round)
		s.expectIssued(1)
	}
	s.grantEach(s.takeRenewals())
	s.expectIssued(1)
}

func TestRoundsDoNotOverlapAfterALoss(t *testing.T) {
	s := beginOnPath(t, 2*time.Millisecond)
	s.store.pacer.NoteLost(s.at)
	first := s.askTogether(busyRound)
	s.at = s.at.Add(time.Millisecond)
	if second := s.askTogether(1); len(first) != len(members) || len(second) > 0 {
		t.Errorf("sent %d renewals, and then %d; want one round to all", len(first), len(second))
	}
}

func TestBusyServerAsksABareMajorityAndSoonTheRestIfOneIsSilent(t *testing.T) {
	for name, prompt := range map[string]func(*fixture) []msg.Addressed{
		"more requests come": func(s *fixture) []msg.Addressed {
			s.at = s.at.Add(2 * time.Millisecond)
			return s.askTogether(busyRound)
		},
		"none comes": func(s *fixture) []msg.Addressed { s.pass(s.Deadline().Sub(s.at)); return s.takeRenewals() },
	} {
		t.Run(name, func(t *testing.T) {
			s := beginOnPath(t, time.Millisecond)
			began, narrow := s.at, s.askTogether(busyRound)
			if len(narrow) != len(members)-1 {
				t.Fatalf("sent %d renewals; want a bare majority", len(narrow))
			}
			silent := func(m msg.Addressed) bool { return m.To == ids.Address("a") }
			s.grantEach(slices.DeleteFunc(narrow, silent))
			s.expectIssued(0)
			s.grantEach(slices.DeleteFunc(prompt(s), silent))
			if waited := s.at.Sub(began); len(s.takeAnswers()) < busyRound || waited > time.Millisecond+narrowPatience {
				t.Errorf("after %v, the other members have not confirmed the requests", waited)
			}
		})
	}
}

func TestPauseBehindAQueueEndsOnceARoundIsFull(t *testing.T) {
	s := beginOnPath(t, time.Millisecond)
	s.store.pacer.NoteLost(s.at)
	for range 10 {
		s.store.pacer.NoteGranted(s.at, 10*time.Millisecond)
	}
	if renewals := s.askTogether(10); len(renewals) > 0 {
		t.Fatal("a round for a few requests did not pause")
	}
	s.grantEach(s.askTogether(20))
	s.expectIssued(30)
}

func TestServerRenewsAsOftenAsAMajorityHasLanesFor(t *testing.T) {
	roundsWith := func(v version.Cluster, lanes map[ids.Address]uint64) (rounds int) {
		s := beginAtRest(t)
		s.view.Version = v
		for end := s.at.Add(10 * time.Millisecond); s.at < end; s.at = s.at.Add(2 * time.Microsecond) {
			renewals := s.askTogether(1)
			rounds += min(len(renewals), 1)
			for _, m := range renewals {
				grant := grantOf(m.Message.Renew)
				if m.Message.Renew.AsksLanes {
					grant.Lanes = lanes[m.To]
				}
				s.Step(s.at, m.To, &msg.Message{Grant: grant})
			}
		}
		return rounds
	}
	const share = lease.LaneRate / 100 / 2 // Of one lane, in 10 ms, among two servers.
	for _, c := range []struct {
		version version.Cluster
		lanes   map[ids.Address]uint64
		want    int
	}{
		{version.Lanes - 1, map[ids.Address]uint64{"a": 4, "b": 4, "c": 4, "d": 4}, share},
		{version.Lanes, map[ids.Address]uint64{"a": 1, "b": 1, "c": 4, "d": 4}, share},
		{version.Lanes, map[ids.Address]uint64{"a": 4, "b": 3, "c": 3, "d": 3}, 3 * share},
		{version.Lanes, map[ids.Address]uint64{"a": 99, "b": 99, "c": 99, "d": 99}, lease.MaxLanes * share},
	} {
		if got := roundsWith(c.version, c.lanes); got < c.want*9/10 || got > c.want*11/10 {
			t.Errorf("at version %d, with the lanes %v: %d rounds; want about %d", c.version, c.lanes, got, c.want)
		}
	}
}
