package libraries

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/libraries/drivers"
	"github.com/ledgerline/tso/test/rig"
)

// mockCluster has its top bit set, as must work in a language with no unsigned numbers.
const mockCluster ids.ClusterID = 0xf00c3a9e12b47d61

// mock is an agent that does only what a test tells it to.
type mock struct {
	t *testing.T
	*net.UnixListener
}

func listen(t *testing.T, socket string) mock {
	m := mock{t, assert.Must(net.ListenUnix("unix", &net.UnixAddr{Name: socket}))}
	t.Cleanup(func() { m.Close() })
	return m
}

func (l library) startWithMock(t *testing.T) (*drivers.Driver, mock) {
	socket := newSocket(t)
	m := listen(t, socket)
	return l.start(t, socket, 0), m
}

// peer is the mock's end of a connection.
type peer struct {
	t *testing.T
	net.Conn
	hello frame.Hello
}

// acceptSilently reads a hello, and sends no welcome.
func (m mock) acceptSilently() peer {
	m.t.Helper()
	m.SetDeadline(time.Now().Add(rig.Patience))
	conn, err := m.Accept()
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() { conn.Close() })
	p := peer{t: m.t, Conn: conn}
	f := p.read()
	p.hello, _ = frame.ParseHello(f)
	if want := (frame.Hello{Version: 2, Cluster: p.hello.Cluster}).Append(nil); string(f[:]) != string(want) {
		m.t.Fatalf("the hello is %x; want %x", *f, want)
	}
	return p
}

func (m mock) accept() peer {
	m.t.Helper()
	p := m.acceptSilently()
	p.send(p.hello.Welcome().Append(nil))
	return p
}

func (p peer) read() *frame.Frame {
	p.t.Helper()
	var f frame.Frame
	p.SetReadDeadline(time.Now().Add(rig.Patience))
	if _, err := io.ReadFull(p, f[:]); err != nil {
		p.t.Fatal(err)
	}
	return &f
}

// call returns the next call, which must be one that the real agent takes.
func (p peer) call() frame.Call {
	p.t.Helper()
	call, status := frame.ParseCall(p.read())
	if status != frame.OK || call.TimeoutMillis == 0 || call.TimeoutMillis > uint32(frame.MaxTimeout.Milliseconds()) {
		p.t.Fatalf("the call %+v is %v", call, status)
	}
	return call
}

// callFor passes over the calls of other tenants.
func (p peer) callFor(tenant ids.TenantID) frame.Call {
	p.t.Helper()
	for {
		if call := p.call(); call.Tenant == tenant {
			return call
		}
	}
}

// callThatTimesOut returns a call whose caller has been told that it timed out. On a slow machine a brief call may time out
// before it is written, so a patient one follows it, to show whether it has been.
func (p peer) callThatTimesOut(d *drivers.Driver, mode drivers.Mode) frame.Call {
	p.t.Helper()
	for timeout := brief; ; timeout *= 2 {
		began := time.Now()
		wantError(p.t, d.Call(mode, 1, 1, timeout), "timed_out", retryable, "in time")
		if waited := time.Since(began); waited < timeout {
			p.t.Fatalf("a timeout of %v passed in %v", timeout, waited)
		}
		marker := d.Call(mode, 2, 1, ample)
		first := p.call()
		if first.Tenant == 1 {
			p.serve(marker, 2)
			return first
		}
		p.answer(issued(first, 1))
		wantValue(p.t, marker, 1)
	}
}

// serve answers a tenant's call, and checks that its caller gets the answer.
func (p peer) serve(reply <-chan drivers.Reply, tenant ids.TenantID) {
	p.t.Helper()
	call := p.callFor(tenant)
	p.answer(issued(call, 1000+call.ID))
	wantValue(p.t, reply, 1000+call.ID)
}

func (p peer) send(bytes []byte) {
	p.t.Helper()
	p.SetWriteDeadline(time.Now().Add(rig.Patience))
	if _, err := p.Write(bytes); err != nil {
		p.t.Fatal(err)
	}
}

func (p peer) answer(a frame.Answer) {
	p.t.Helper()
	p.send(a.Append(nil))
}

func issued(call frame.Call, first uint64) frame.Answer {
	return frame.Answer{Kind: call.Kind, Status: frame.OK, Count: call.Count, ID: call.ID, First: stamp.Timestamp(first), Cluster: mockCluster}
}

func refused(call frame.Call, status frame.Status) frame.Answer {
	return frame.Answer{Kind: call.Kind, Status: status, Count: call.Count, ID: call.ID, Cluster: mockCluster}
}
