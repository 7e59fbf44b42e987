package trust

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

// Whoever has stolen the authority's directory has the members' keys too, and only the authority is revoked.
func TestKeyOfARevokedAuthorityGivesNoSeed(t *testing.T) {
	ours := assert.Must(OpenAuthority(t.TempDir()))
	member := issue(ours, Identity{Role: Store, Name: memberAt})
	if member.Seed() == nil {
		t.Fatal("a good key gives no seed")
	}
	revokeAt(member, KeyOf(ours.root.Leaf))
	if member.Seed() != nil {
		t.Error("the key still gives a seed")
	}
}
