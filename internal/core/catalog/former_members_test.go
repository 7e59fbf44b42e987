package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Otherwise a list that was written for the lost cluster would be refused, though a member of its successor is on it.
func TestRestoredClusterHasHadTheLostClustersAddresses(t *testing.T) {
	old := small(t)
	b, s := old.backup(), old.successor()
	b.Peers = []ids.Address{"lost1", "lost2", s.Membership.Members[0]}
	s.do(Operation{Kind: Restore, Backup: b})
	if want := slices.Concat(s.Membership.Members, b.Peers[:2]); !slices.Equal(s.AddressesHad(), want) {
		t.Errorf("the restored cluster has had %v; want %v", s.AddressesHad(), want)
	}
}

// The list is older than the backup: all its addresses but one were replaced, and the new cluster is on the same machines.
func TestRestoredClusterHasHadTheLostClustersFormerAddresses(t *testing.T) {
	old := small(t)
	old.addFormerMembers([]ids.Address{"replaced1", "replaced2"})
	b, s := old.backup(), old.successor()
	s.do(Operation{Kind: Restore, Backup: b})
	if !slices.Equal(s.AddressesHad(), old.AddressesHad()) {
		t.Errorf("the restored cluster has had %v; want %v", s.AddressesHad(), old.AddressesHad())
	}
}
