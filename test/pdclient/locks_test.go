package pdclient

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/testutils"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// slowCommit is how long a transaction holds its lock before the change. client-go lets a lock live for 3 s, by timestamps.
const slowCommit = time.Second

// beforeCommit runs the next function that it is given between a transaction's prewrite and its commit.
type beforeCommit struct {
	tikv.Client
	next chan func()
}

func (b beforeCommit) SendRequest(ctx context.Context, to string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	if request.Type == tikvrpc.CmdCommit && len(b.next) > 0 {
		(<-b.next)()
	}
	return b.Client.SendRequest(ctx, to, request, timeout)
}

// A reader that meets a lock rolls its transaction back if timestamps say that the lock has expired.
// The lease is long because a failover would make them say so.
func TestPlannedChangeExpiresNoLockOfClientGo(t *testing.T) {
	r := startEmpty(t, cluster.Config{Lease: 3 * time.Second})
	r.run("init --groups %d --tenants 12", groups)
	r.run("group pin 1 2 3")
	r.run("group handover 3 --to %s", r.Servers()[2].Address)

	storage, regions, placement, err := testutils.NewMockTiKV("", nil)
	r.must(err)
	testutils.BootstrapWithSingleStore(regions)
	next := make(chan func(), 1)
	node, err := tikv.NewTestTiKVStore(storage, placement, func(c tikv.Client) tikv.Client { return beforeCommit{c, next} }, nil, 0)
	r.must(err)
	r.becomeOracleOf(node)

	for i, commands := range []string{
		"tenant move 1 --to 2",
		"tenant move 1 --to 3",
		"tenant move 4 --to 3",
		"tenant delete 6; tenant create 500 --group 3",
		"group handover 3 --to " + r.Servers()[0].Address,
		"server drain " + r.Servers()[0].Address,
		"group merge 2 --into 3",
		"group split 3 --tenants 1",
	} {
		now, err := node.CurrentTimestamp(oracle.GlobalTxnScope)
		r.must(err)
		time.Sleep(time.Until(oracle.GetTimeFromTS(now))) // A new cluster starts ahead of the clock.

		writer, err := node.Begin()
		r.must(err)
		r.must(writer.Set(key(i), fmt.Append(nil, i)))
		next <- func() {
			time.Sleep(slowCommit)
			for command := range strings.SplitSeq(commands, ";") {
				r.run("%s", command)
			}
			reader, err := node.Begin()
			r.must(err)
			if _, err := reader.Get(r.within(patience), key(i)); !tikverr.IsErrNotFound(err) {
				t.Errorf("after %s, a read of the locked key gave the error %v", commands, err)
			}
		}
		if err := writer.Commit(r.within(patience)); err != nil {
			t.Errorf("%s aborted a transaction: %.70s", commands, err)
		}
		if len(next) > 0 {
			t.Fatal("the transaction ended before the change was made")
		}
	}
}
