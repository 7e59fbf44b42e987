package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestADeletedTenantCanBeCreatedAgainThoughItsPlaceIsTaken(t *testing.T) {
	if knownbug.Expect(t, `one that is created again is still advanced`) {
		return
	}
	s := small(t)
	s.apply, s.kept = s.Apply, nil
	s.do(imported(span(departed, MaxOffsets-len(s.Offsets))...))
	s.do(remove(departed))
	s.do(imported(99))
	s.do(create(0, departed))
}
