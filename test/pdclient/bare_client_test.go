package pdclient

import (
	"context"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The race detector sees the same fault as a request that has two owners.
func TestBareClientGivesNoWrongTimestampWhenAContextEnds(t *testing.T) {
	if knownbug.Expect(t, `a call got \d+ after \d+, and no error|DATA RACE`) {
		return
	}
	admit := []string{"--admit-unwrapped-pd"}
	r := startIdle(t, cluster.Config{MemberFlags: admit, ServerFlags: admit})
	bare, err := pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{})
	r.must(err)
	askBesideEndingContexts(t, func(ctx context.Context) (uint64, error) { return composed(bare.GetTS(ctx)) })
}
