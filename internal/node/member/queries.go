package member

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/view"
)

// This file answers the API's questions from the core's state.

// Ready implements api.Oracle.
func (n *Node) Ready() (err error) {
	n.Do(func(clock.Instant) { err = cmp.Or(n.member.Ready(), n.member.Saving()) })
	return err
}

// Membership implements pd.Member.
func (n *Node) Membership() (m pd.Membership, err error) {
	n.Do(func(now clock.Instant) {
		m, err = pd.Membership{Cluster: n.member.Catalog().Cluster, Self: n.self, Peers: n.member.Members(), Ailing: n.member.Ailing()}, n.member.Routing()
		if n.member.Outsider() && m.Cluster != 0 { // A removed member sends TiKV's client on to one of the present members.
			m.Self, err = n.member.Referral(now), nil
		}
	})
	return m, err
}

// Hears implements api.Member. It allows a lease more than the core does, or one late renewal would move TiKV's clients
// to a standby and back, and fail their calls. Under an adaptive lease, a server that is silent for longer is revoked.
func (n *Node) Hears(server ids.Address) (heard bool) {
	n.Do(func(now clock.Instant) { heard = n.member.Hears(now.Add(-lease.AdaptiveCap), server) })
	return heard
}

var _ pd.Fleet = (*Node)(nil) // Package pd only asks whether it is one.

// Serving implements pd.Fleet.
func (n *Node) Serving() (serving []ids.Incarnation) {
	n.Do(func(now clock.Instant) {
		for address, s := range n.member.Catalog().Servers {
			if s.State == view.Live && n.member.Hears(now.Add(-lease.AdaptiveCap), address) {
				serving = append(serving, s.Incarnation)
			}
		}
	})
	slices.Sort(serving)
	return serving
}

// Identify implements api.Store.
func (n *Node) Identify(addresses []ids.Address) (cluster ids.ClusterID, had []ids.Address) {
	n.Do(func(clock.Instant) {
		cluster, had = n.member.Cluster(), slices.DeleteFunc(addresses, func(a ids.Address) bool { return !n.member.HasHad(a) })
	})
	return cluster, had
}

// Position implements api.Store.
func (n *Node) Position() (applied ids.Position, leads bool) {
	n.Do(func(clock.Instant) { applied, leads = n.member.Catalog().Applied, n.member.Leading() })
	return applied, leads
}

// ConfirmLead implements api.Store.
func (n *Node) ConfirmLead() error {
	return n.Read(func(*catalog.Catalog) *catalog.Error { return nil })
}

// Plan implements api.Store.
func (n *Node) Plan(op catalog.Operation) (transfers []*catalog.Transfer, err error) {
	var plan func(*catalog.Catalog) ([]*catalog.Transfer, *catalog.Error)
	prepare := func(*catalog.Catalog) { plan = n.member.PreparePlan(op) }
	err = n.readAbout(len(op.Tenants), prepare, func(c *catalog.Catalog) (refusal *catalog.Error) {
		transfers, refusal = plan(c)
		return refusal
	})
	return transfers, err
}

// Read implements api.Store.
func (n *Node) Read(read func(*catalog.Catalog) *catalog.Error) error {
	done := make(chan error, 1)
	n.Do(func(now clock.Instant) {
		n.member.ConfirmLead(now, func(err error) {
			if err != nil {
				done <- err
			} else if refusal := read(n.member.Catalog()); refusal != nil {
				done <- refusal
			} else {
				done <- nil
			}
		})
	})
	return n.awaitRead(done)
}

func (n *Node) awaitRead(done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-n.Running.Done():
		return &store.NotLeaderError{}
	}
}

// BackupOfLog implements api.Store.
func (n *Node) BackupOfLog() (*catalog.Backup, error) {
	var image raftlog.Image
	done := make(chan error, 1)
	n.Do(func(now clock.Instant) {
		n.member.ConfirmLog(now, func(saved raftlog.Image, err error) {
			image = saved
			done <- err
		})
	})
	if err := n.awaitRead(done); err != nil {
		return nil, err
	}
	return store.BackupOf(image)
}

// Activity implements api.Store.
func (n *Node) Activity(of report.Subject) report.Activity { return n.member.Activity(n.Do, of) }
