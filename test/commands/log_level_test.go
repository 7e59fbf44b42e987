package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The guide to a restore takes --advanced-to from the members' logs.
func TestAdvanceIsLoggedAtEveryLogLevel(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{MemberFlags: []string{"--log-level", "error"}}, Idle: true})
	r.Operate("tenant advance 1 --to %d", stamp.Timestamp(time.Now().Add(time.Hour).UnixMilli())*stamp.Millisecond)
	for _, member := range r.Members() {
		rig.AwaitLog(t, member, `level=NOTICE msg="an advance took effect`)
	}
}
