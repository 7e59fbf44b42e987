package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// idle lets some time pass, in which the shell calls Poll. It returns what the client sends.
func (s *fixture) idle(d time.Duration, network func(ids.Address, wire.Request)) (sent []Send) {
	for end := s.at.Add(d); s.at < end; {
		wait := s.core.Poll(s.at, 1)
		s.flush()
		sent = append(sent, s.record(wait, network)...)
	}
	return sent
}

// membersAt answers at one address, for a store that has changed some times. Every other address is silent.
func (s *fixture) membersAt(address ids.Address, cluster ids.ClusterID, changes uint8, member ids.Address) func(ids.Address, wire.Request) {
	return func(to ids.Address, r wire.Request) {
		if to == address && r.Mode == wire.Locate {
			s.reply(r, wire.Reply{Verdict: wire.Redirected, Cluster: cluster, Membership: changes, Route: route(100*ids.Revision(changes), member)})
		}
	}
}

// The configured address is a name that has passed to a new member, or to somebody else.
func TestClientThatWasCutOffReturnsToItsConfiguredAddressesForItsOwnStoreOnly(t *testing.T) {
	for name, test := range map[string]struct {
		foreign bool
		changes uint8
		want    ids.Address
	}{
		"its own store":              {false, 3, "third"},
		"another cluster":            {true, 3, "second"},
		"a store from an older disk": {false, 1, "second"},
	} {
		s := beginWith(t, Config{Cluster: 7})
		cluster := s.core.Cluster()
		s.idle(5*time.Second, s.membersAt("store", cluster, 2, "second"))
		if !slices.Equal(s.core.Store(), []ids.Address{"second"}) {
			t.Fatalf("an idle client looks for the store at %v", s.core.Store())
		}
		if test.foreign {
			cluster += 2
		}
		s.call(1)
		s.live(5*time.Second, s.membersAt("store", cluster, test.changes, "third"))
		if !slices.Equal(s.core.Store(), []ids.Address{test.want}) {
			t.Errorf("%s: the client looks for the store at %v", name, s.core.Store())
		}
	}
}

func TestIdleClientSendsLittleAndLessInAnOutage(t *testing.T) {
	s := beginWith(t, Config{Cluster: 7})
	if sent := s.idle(time.Minute, s.membersAt("store", s.core.Cluster(), 0, "store")); len(sent) < 20 || len(sent) > 30 {
		t.Errorf("%d datagrams in a minute", len(sent))
	}
	if sent := s.idle(time.Minute, silence); len(sent) > 12 {
		t.Errorf("%d datagrams in the first minute of an outage", len(sent))
	}
}
