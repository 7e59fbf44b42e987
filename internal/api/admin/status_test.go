package admin_test

import (
	"encoding/json"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const manyTenants = 500_000

// crowded is a member whose status takes many pages. Its first tenants are in group 1, and the rest in group 2.
type crowded struct {
	member
	groups   []report.Group
	statuses atomic.Int32
	delay    time.Duration // Of each status.
}

func newCrowded(t *testing.T, inFirst int, delay time.Duration) *crowded {
	tenants := make([]ids.TenantID, manyTenants)
	for i := range tenants {
		tenants[i] = ids.TenantID(i + 1)
	}
	m := &crowded{groups: []report.Group{{ID: 1, Tenants: tenants[:inFirst]}, {ID: 2, Tenants: tenants[inFirst:]}}, delay: delay}
	m.address, _ = apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: m})
	m.leader.Store(&m.member)
	return m
}

func (m *crowded) Status() report.Status {
	m.statuses.Add(1)
	time.Sleep(m.delay)
	status := m.member.Status()
	status.Groups, status.Store.Revision = m.groups, applied.Revision
	return status
}

func (m *crowded) Outline(focus report.Focus) report.Status {
	outline := m.member.Outline(focus)
	outline.Store.Revision = applied.Revision
	return outline
}

func (m *crowded) dial(t *testing.T) tsov1.AdminClient {
	conn := assert.Must(stream.Connect(m.address, nil, trust.Store))
	t.Cleanup(func() { conn.Close() })
	return tsov1.NewAdminClient(conn)
}

// relay returns an address whose connections lead to another. For each, back passes on what comes from there.
func relay(t *testing.T, address string, back func(to, from net.Conn)) string {
	listener := assert.Must(net.Listen("tcp", apitest.AnyPort))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				if other, err := net.Dial("tcp", address); err == nil {
					defer other.Close()
					go io.Copy(other, near)
					back(near, other)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestAListingBeginsAgainAtTheNextLeader(t *testing.T) {
	for _, fault := range []string{"dies", "is paused"} {
		t.Run("the leader "+fault, func(t *testing.T) {
			t.Parallel()
			old, successor := newCrowded(t, 100, 0), newCrowded(t, 200, 0) // A hundred tenants have moved meanwhile.
			successor.leader.Store(nil)
			failing := relay(t, old.address, func(to, from net.Conn) {
				io.CopyN(to, from, manyTenants)
				old.leader.Store(nil)
				successor.leader.Store(&successor.member)
				if fault == "is paused" {
					<-t.Context().Done()
				}
			})
			got, err := client(failing, successor.address).Status(t.Context())
			if err != nil || got.Unconfirmed || len(got.Groups[0].Tenants) != 200 || got.Totals().Tenants != manyTenants {
				t.Errorf("Status has %+v, %v; want only the successor's", got.Totals(), err)
			}
		})
	}
}

func TestReadersThatHaveStoppedDelayAListingOnlyForAWhileAndASummaryNotAtAll(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test")
	}
	t.Parallel()
	m := newCrowded(t, 1, 0)
	for range 2 {
		assert.Must(assert.Must(m.dial(t).List(t.Context(), &tsov1.ListRequest{})).Recv())
	}
	listed := make(chan error, 1)
	go func() {
		_, err := client(m.address).Status(t.Context())
		listed <- err
	}()
	queued := assert.Must(m.dial(t).List(t.Context(), &tsov1.ListRequest{}))
	if page := assert.Must(queued.Recv()); len(page.Json) > 0 {
		t.Error("the member has begun a third listing")
	}
	if _, err := client(m.address).Summary(t.Context(), ""); err != nil || len(listed) > 0 {
		t.Errorf("Summary: %v; want it before the listing", err)
	}
	if err := <-listed; err != nil {
		t.Error(err)
	}
}

func TestCallersOfTheWholeStatusShareOneThatIsNoOlderThanTheirCalls(t *testing.T) {
	t.Parallel()
	const callers = 20
	m := newCrowded(t, 100, time.Second)
	want := string(assert.Must(json.Marshal(m.Status())))
	call := func() {
		if got, err := m.dial(t).Status(t.Context(), &tsov1.StatusRequest{}, grpc.MaxCallRecvMsgSize(admin.MaxResponseBytes)); got.GetJson() != want {
			t.Errorf("Status = %.200s, %v", got.GetJson(), err)
		}
	}
	var calling sync.WaitGroup
	for range callers {
		calling.Go(call)
	}
	calling.Wait()
	shared := m.statuses.Load()
	call()
	if shared > callers/2 || m.statuses.Load() != shared+1 {
		t.Errorf("%d callers cost %d statuses, and one more made that %d", callers, shared, m.statuses.Load())
	}
}

func TestTheCallsOfOneCommandShareAConnection(t *testing.T) {
	var connections atomic.Int32
	c, disconnect := client(relay(t, newLeader(t).address, func(to, from net.Conn) {
		connections.Add(1)
		io.Copy(to, from)
	})).Connected()
	defer disconnect()
	assert.Must(c.Summary(t.Context(), ""))
	assert.Must(c.Activity(t.Context(), report.Subject{}))
	assert.Must(c.Status(t.Context()))
	if connections.Load() != 1 {
		t.Errorf("the client connected %d times", connections.Load())
	}
}

// The member that has yet to apply the init is the quickest to answer.
func TestWithoutALeaderAListComesFromTheFurthestMember(t *testing.T) {
	t.Parallel()
	behind, ahead := newMember(t), newCrowded(t, 1, 0)
	ahead.leader.Store(nil)
	far := relay(t, ahead.address, func(to, from net.Conn) {
		for piece := make([]byte, 1<<20); ; {
			n, err := from.Read(piece)
			if err != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
			to.Write(piece[:n])
		}
	})
	got, err := client(behind.address, far).Status(t.Context())
	if err != nil || !got.Unconfirmed || got.Totals().Tenants != manyTenants {
		t.Errorf("Status has %d tenants, %v; want %d, unconfirmed", got.Totals().Tenants, err, manyTenants)
	}
}
