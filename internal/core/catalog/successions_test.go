package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/version"
)

// TestAnyLogKeepsEveryRule checks that such a delta leads to the same view as complete records.
func TestAFailoversDeltaIsShortOnceEveryServerCanReadIt(t *testing.T) {
	for v, short := range map[version.Cluster]bool{version.Successions - 1: false, version.Successions: true} {
		s := formedAt(t, v, "a", "b", "c")
		s.do(Operation{Kind: Init, Initial: Initial{Groups: 300, Tenants: 300}})
		d := s.from("s1", Proposal{Leave: true}).Delta
		if size := len(codec.Encode(d)); len(d.ChangedGroups()) != 100 || (size < 1500) != short || (d.Successions != nil) != short {
			t.Errorf("at version %d, a delta of %d bytes has %d groups, in %d successions", v, size, len(d.ChangedGroups()), len(d.Successions))
		}
	}
}
