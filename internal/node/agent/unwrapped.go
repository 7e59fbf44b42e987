package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// unwrappedGap is the time between two questions, and the most that a call waits for the first answer. That is within the timeout
// of TiKV's client.
const unwrappedGap = 2 * time.Second

// unwrapped finds out whether some cell is at a version that refuses TiKV's client without its wrapper. It asks only while the
// agent has such a caller, and the question tells the store so.
type unwrapped struct {
	cells    []*versionAsker
	answered chan struct{} // Closed at the first answer.
}

// versionAsker keeps a connection to one member of a cell, since a fleet's handshakes would be a load.
type versionAsker struct {
	due         dial.Signal
	followed    async.Cell
	credentials *trust.Credentials
	conn        *grpc.ClientConn
	refused     atomic.Bool
}

func newUnwrapped(ctx context.Context, cells []Cell, followed []async.Cell) *unwrapped {
	u := &unwrapped{answered: make(chan struct{})}
	noteAnswer := sync.OnceFunc(func() { close(u.answered) })
	for i, cell := range cells {
		asker := &versionAsker{due: dial.NewSignal(), followed: followed[i], credentials: cell.Credentials}
		u.cells = append(u.cells, asker)
		go func() {
			defer asker.disconnect()
			dial.Loop(ctx, asker.due, func() bool {
				if asker.ask(ctx) != nil {
					asker.disconnect()
					return false
				}
				noteAnswer()
				return dial.Sleep(ctx, unwrappedGap)
			})
		}()
	}
	return u
}

func (a *versionAsker) ask(ctx context.Context) (err error) {
	cluster, members := a.followed.Store()
	if cluster == 0 {
		return errVersionUnknown
	}
	if a.conn == nil {
		a.conn, err = stream.Connect(string(members[rand.IntN(len(members))]), a.credentials, trust.Store)
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, hedged.ClusterKey, cluster.Hex()), unwrappedGap)
	defer cancel()
	response, err := tsov1.NewAdminClient(a.conn).UnwrappedCallers(ctx, &tsov1.UnwrappedCallersRequest{BehindCaller: true})
	if code := status.Code(err); code == codes.Unimplemented || code == codes.PermissionDenied {
		err = nil // The member is of release 0.4.0, so its cluster is below that version.
	}
	if err == nil {
		a.refused.Store(response.GetRefused())
	}
	return err
}

func (a *versionAsker) disconnect() {
	if a.conn != nil {
		a.conn.Close()
		a.conn = nil
	}
}

var errVersionUnknown = errors.New("no member has said by TCP whether TiKV's client may do without safepd.Announce; give it that, or the agent --admit-unwrapped-pd")

// refuses implements api.Config.RefusesUnwrapped.
func (u *unwrapped) refuses(ctx context.Context) (bool, error) {
	for _, cell := range u.cells {
		cell.due.Raise()
	}
	select {
	case <-u.answered:
	case <-ctx.Done():
		return false, ctx.Err()
	case <-time.After(unwrappedGap):
		return false, errVersionUnknown
	}
	return slices.ContainsFunc(u.cells, func(cell *versionAsker) bool { return cell.refused.Load() }), nil
}
