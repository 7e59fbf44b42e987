package test

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// The guide to a restore takes --advanced-to from the members' logs.
func TestAdvanceIsLoggedAtEveryLogLevel(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{MemberFlags: []string{"--log-level", "error"}}, idle: true})
	r.run("tenant advance 1 --to %d", stamp.Timestamp(time.Now().Add(time.Hour).UnixMilli())*stamp.Millisecond)
	for _, member := range r.Members() {
		awaitLog(t, member, `level=NOTICE msg="an advance took effect`)
	}
}
