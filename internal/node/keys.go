package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/net/transport"
)

// refuseKeys makes the process refuse the keys that its catalog or view lists as revoked. It runs under the core's lock
// after every event, so the keys are refused before any request is served from the same view.
func (s *shell) refuseKeys(list *catalog.KeyList) {
	if s.keyring != nil && list.Revision != s.keysRevision {
		s.keysRevision = list.Revision
		s.keyring.Revoke(time.Now(), list.Keys)
	}
}

// followStore makes the keyring follow the store members that the core talks to, and no others. It runs under the
// core's lock at every tick, since the members can change.
func (s *shell) followStore(members func() []ids.Address) {
	if s.keyring == nil {
		return
	}
	if s.following == nil {
		s.following = map[ids.Address]context.CancelFunc{}
	}
	current := members()
	for _, member := range current {
		if s.following[member] == nil {
			ctx, stop := context.WithCancel(s.endpoint.Life())
			s.following[member] = stop
			go s.keyring.Follow(ctx, s.network.Credentials, member, s.log)
		}
	}
	for member, stop := range s.following {
		if !slices.Contains(current, member) {
			stop()
			delete(s.following, member)
		}
	}
}

// createSecrets makes a store member create secrets, unless it is an outsider. Nobody follows an outsider, so no
// server would accept a ticket that was made with one of its secrets.
func (n *memberNode) createSecrets() {
	switch wanted := n.keyring != nil && !n.member.Outsider(); {
	case wanted && n.stopCreating == nil:
		ctx, stop := context.WithCancel(n.endpoint.Life())
		n.stopCreating = stop
		go n.keyring.CreateSecrets(ctx)
	case !wanted && n.stopCreating != nil:
		n.stopCreating()
		n.stopCreating = nil
	}
}

// onceInformed drops peers' messages until a store member has said which keys are revoked. A process that has just
// started has no list, or an old one, and must not take its view or its log from a thief who connects to it first.
func (s *shell) onceInformed(receive func([]transport.Arrival)) func([]transport.Arrival) {
	return func(arrivals []transport.Arrival) {
		if s.keyring == nil || s.keyring.Informed() {
			receive(arrivals)
		}
	}
}

func (s *shell) exportCertificates() {
	credentials, self := s.network.Credentials, ""
	if credentials != nil {
		self = s.endpoint.Address()
	}
	s.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		expiries, to := credentials.Expiries(), scrape(out)
		const name, help = "tso_certificate_expiry_timestamp_seconds", "When a certificate expires, in Unix time; +Inf if there is none."
		to.gauge(name, help, unixOrInfinity(expiries.Own), "of", "holder", "process", self)
		to.gauge(name, help, unixOrInfinity(expiries.Authority), "of", "holder", "authority", "")
		to.gauge(name, help, unixOrInfinity(expiries.Caller.Expires), "of", "holder", "caller", expiries.Caller.Name)
		revoked := 0
		if credentials != nil {
			revoked = len(credentials.Revoked.List())
		}
		to.gauge("tso_revoked_keys", "The keys of revoked certificates that this process refuses.", float64(revoked))
	}))
}

func unixOrInfinity(t time.Time) float64 {
	if t.IsZero() {
		return math.Inf(1)
	}
	return float64(t.Unix())
}
