package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The story of seed 9151001175. The store hears the primary well, and the client reaches both standbys at once.
func TestCallerWithShortDeadlinesIsServedThoughThePrimaryIsSlow(t *testing.T) {
	for name, noise := range map[string]Noise{"control: the primary is cut off": {Loss: 1}, "its round trips take 400 ms": {Lag: 200 * ms}} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(adaptive))
			client := s.Clients[0]
			s.disturbBoth([]*Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), noise)
			for end, call := s.now+recoveryLimit, new(Call); !call.Ended || call.Outcome != history.Issued; {
				s.expect(s.now < end, "not served")
				call = client.Call(2, 1, 250*ms)
				s.until("the call ends", func() bool { return call.Ended })
			}
		})
	}
}

// askImpatiently has a client ask for a tenant at a steady pace, and give each call up after a deadline. It returns whether any was served in 10 s.
func (s scenario) askImpatiently(client *Machine, deadline, pace time.Duration) bool {
	var calls []*Call
	served := func() bool {
		return slices.ContainsFunc(calls, func(c *Call) bool { return c.Outcome == history.Issued })
	}
	for end := s.now + recoveryLimit; s.now < end && !served(); s.Run(pace) {
		calls = append(calls, client.Call(2, 1, deadline))
	}
	return served()
}

func TestImpatientCallersAreServedAtAnyPaceThoughThePrimaryIsSlow(t *testing.T) {
	for _, c := range []struct{ roundTrip, deadline, pace time.Duration }{
		{400 * ms, 250 * ms, 10 * ms}, {400 * ms, 250 * ms, time.Second}, {400 * ms, 20 * ms, 500 * ms}, {140 * ms, 106 * ms, 110 * ms}, {600 * ms, 500 * ms, 500 * ms},
		{400 * ms, 250 * ms, 2500 * ms}, {400 * ms, 250 * ms, 3 * time.Second},
	} {
		t.Run(fmt.Sprint(c.roundTrip, c.deadline, c.pace), func(t *testing.T) {
			s := newScenario(t, withLease(adaptive))
			client := s.NewClient()
			s.get(client, 2)
			s.disturbBoth([]*Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), Noise{Lag: c.roundTrip / 2})
			s.expect(s.askImpatiently(client, c.deadline, c.pace), "not served")
		})
	}
}

func TestImpatientCallerMovesNoGroupIfThatWouldNotHelp(t *testing.T) {
	for name, slow := range map[string]func(scenario, *Machine){
		"its own link is slow":  func(s scenario, client *Machine) { s.disturb(client, Noise{Lag: 100 * ms}) },
		"the store is far away": func(s scenario, _ *Machine) { s.disturbBoth(s.Servers, s.Members, Noise{Lag: 100 * ms}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(lease.Max))
			client := s.NewClient()
			s.get(client, 2)
			slow(s, client)
			epoch := s.group(2).Epoch
			s.expect(!s.askImpatiently(client, 100*ms, 100*ms), "a call was served, so the scenario has missed its point")
			s.expect(s.group(2).Epoch == epoch, "the group has changed its primary")
		})
	}
}

func TestImpatientCallerThatSeldomAsksIsServedThoughThePrimaryIsSlow(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := newScenario(t, withLease(adaptive))
	client := s.NewClient()
	s.get(client, 2)
	s.disturbBoth([]*Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), Noise{Lag: 200 * ms})
	s.expect(s.askImpatiently(client, 250*ms, 6*time.Second), "not served")
}
