package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

func TestServerThatReturnsToNoGroupIsBenchedUntilItsOwnIncarnationIsReinstated(t *testing.T) {
	for v, benches := range map[version.Cluster]bool{version.Fourth: false, version.Reinstatements: true} {
		s := smallAt(t, v)
		old := *s.Servers["s1"]
		s.kill("s1")
		s.register("s1", old.Zone)
		s.commit(Command{Reinstate: []ids.Incarnation{old.Incarnation}})
		if s.Servers["s1"].Benched != benches || s.Servers["s2"].Benched {
			t.Errorf("at version %d, the servers are %s", v, show(s.Servers))
		}
		result := s.commit(Command{Reinstate: []ids.Incarnation{s.Servers["s1"].Incarnation}})
		if s.Servers["s1"].Benched || (result.Delta != nil) != benches {
			t.Errorf("at version %d, the result is %s", v, show(result))
		}
	}
}
