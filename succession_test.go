package tso

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// restored returns a cluster of tenant 1 whose values begin above a thousand times its ID.
func restored(id, founder ids.ClusterID, at stamp.Timestamp, ancestors uint8) fakeCluster {
	c := clusterOf(id, stamp.Timestamp(id)*1000, 1)
	c.descent = &wire.Descent{Founder: founder, Restored: at, Ancestors: ancestors}
	return c
}

func TestClientFollowsOnlyTheSuccessorOfItsCluster(t *testing.T) {
	original, drill := clusterOf(1, 1000, 1), clusterOf(9, 9000, 1)
	drill.drill = true
	for name, c := range map[string]struct {
		own, other fakeCluster
		pinned     bool
		follows    bool
	}{
		"a restore":                      {own: original, other: restored(3, 1, 50, 1), follows: true},
		"a restore of a restore":         {own: restored(3, 1, 50, 1), other: restored(5, 1, 60, 2), follows: true},
		"a later restore of one backup":  {own: restored(3, 1, 50, 1), other: restored(5, 1, 60, 1), follows: true},
		"an earlier one":                 {own: restored(3, 1, 50, 1), other: restored(5, 1, 40, 1)},
		"the original":                   {own: restored(3, 1, 50, 1), other: original},
		"an ancestor with fast clocks":   {own: restored(3, 1, 50, 2), other: restored(5, 1, 60, 1)},
		"a restore of another cluster":   {own: original, other: restored(5, 7, 50, 1)},
		"a drill":                        {own: original, other: drill},
		"a restore, given the former ID": {own: original, other: restored(3, 1, 50, 1), pinned: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell := startFakeCell(t, c.own)
			var options []Option
			if c.pinned {
				options = append(options, WithCluster(uint64(c.own.id)))
			}
			client := assert.Must(Dial(t.Context(), []string{cell.address}, options...))
			defer client.Close()
			mustGet(t, client, 1)
			cell.become(c.other)
			if c.follows {
				if got := mustGet(t, client, 1); got <= Timestamp(c.other.last) || client.Cluster() != uint64(c.other.id) {
					t.Errorf("got %d from cluster %d", got, client.Cluster())
				}
				cell.become(c.own)
			}
			awaitWrongCluster(t, client)
		})
	}
}

// awaitWrongCluster demands that calls get nothing, until one has blamed another cluster.
func awaitWrongCluster(t *testing.T, client *Client) {
	t.Helper()
	for ctx := promised(t); ctx.Err() == nil; {
		got, err := client.Next(within(t, time.Second), 1)
		if err == nil || errors.Is(err, ErrWentBack) {
			t.Fatalf("got %d, %v from cluster %d", got, err, client.Cluster())
		}
		if errors.Is(err, ErrWrongCluster) {
			return
		}
	}
	t.Error("no call has blamed the other cluster")
}

// awaitStepBack demands that a call is withheld for that reason.
func awaitStepBack(t *testing.T, client *Client) {
	t.Helper()
	for ctx := promised(t); ctx.Err() == nil; {
		got, err := client.Next(within(t, time.Second), 1)
		if err == nil {
			t.Fatalf("got %d", got)
		}
		if errors.Is(err, ErrWentBack) && client.Stats().StepsBack > 0 {
			return
		}
	}
	t.Error("no call has said that the timestamps went back")
}

func TestClientThatFollowsARestoreStillWithholdsBackwardValues(t *testing.T) {
	cell := startFakeCell(t, clusterOf(1, 1e6, 1))
	client := dialFakeCells(t, cell)
	before := mustGet(t, client, 1)
	cell.become(restored(3, 1, 50, 1))
	awaitStepBack(t, client)
	cell.change(func() { cell.last = stamp.Timestamp(before) })
	mustGet(t, client, 1)
}

func TestClientReturnsFromASuccessorThatARevokedMemberMadeUp(t *testing.T) {
	original := clusterOf(1, 1000, 1)
	cell := startFakeCell(t, original)
	client := dialFakeCells(t, cell)
	mustGet(t, client, 1)
	cell.become(restored(3, 1, 1<<62, 1))
	mustGet(t, client, 1)
	cell.become(original)
	handler{client.cell}.StartOver([]ids.Address{ids.Address(cell.address)})
	if mustGet(t, client, 1); client.Cluster() != 1 {
		t.Errorf("the client is of cluster %d", client.Cluster())
	}
}

func TestRevocationAloneSendsNoClientBackToTheOldCluster(t *testing.T) {
	original := clusterOf(1, 1000, 1)
	cell := startFakeCell(t, original)
	client := dialFakeCells(t, cell)
	mustGet(t, client, 1)
	cell.become(restored(3, 1, 50, 1))
	mustGet(t, client, 1)
	handler{client.cell}.StartOver([]ids.Address{ids.Address(cell.address)})
	mustGet(t, client, 1)
	cell.become(original)
	awaitWrongCluster(t, client)
}

// callingHandler is a program's handler that adds the client's counts to each line.
type callingHandler struct {
	slog.Handler
	client atomic.Pointer[Client]
	lines  chan string
}

func (h *callingHandler) Handle(_ context.Context, line slog.Record) error {
	h.client.Load().Stats()
	h.lines <- line.Message
	return nil
}

func TestLogHandlerMayCallTheClientAsItFollowsARestore(t *testing.T) {
	cell := startFakeCell(t, clusterOf(1, 1000, 1))
	log := &callingHandler{Handler: slog.NewTextHandler(io.Discard, nil), lines: make(chan string, 1000)}
	client := assert.Must(Dial(t.Context(), []string{cell.address}, WithLogger(slog.New(log))))
	log.client.Store(client)
	mustGet(t, client, 1)
	cell.become(restored(3, 1, 50, 1))
	go client.Next(promised(t), 1)
	for line, late := "", promised(t).Done(); !strings.Contains(line, "restored"); {
		select {
		case line = <-log.lines:
		case <-late:
			t.Fatal("the handler's call has not returned")
		}
	}
	mustGet(t, client, 1)
	client.Close()
}

func TestTimestampFromBeforeARestoreIsNeitherRecentNorSafe(t *testing.T) {
	cell := startFakeCell(t, clusterOf(1, 1e6, 1))
	client := dialFakeCells(t, cell)
	before := mustGet(t, client, 1)
	successor := restored(3, 1, 50, 1)
	successor.serves[2] = true
	cell.become(successor)
	mustGet(t, client, 2)
	if safe, _ := client.Validate(within(t, time.Second), 1, before); safe {
		t.Errorf("%d is safe, though the restore has sent the tenant back", before)
	}
}
