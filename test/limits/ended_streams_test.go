package limits

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// rawCalls writes HTTP/2 frames by hand, and keeps every rule of HTTP/2. It ignores errors, since the process may hang up.
type rawCalls struct {
	*http2.Framer
	out    *bufio.Writer
	block  bytes.Buffer
	fields *hpack.Encoder
}

func newRawCalls(conn net.Conn, window uint32) *rawCalls {
	c := &rawCalls{out: bufio.NewWriter(conn)}
	c.Framer, c.fields = http2.NewFramer(c.out, nil), hpack.NewEncoder(&c.block)
	c.out.WriteString(http2.ClientPreface)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	c.WriteWindowUpdate(0, 1<<30)
	return c
}

func (c *rawCalls) begin(stream uint32, method string, moreHeaders int) {
	c.block.Reset()
	for _, h := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "tso"}, {"content-type", "application/grpc"}} {
		c.fields.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]})
	}
	for i := range moreHeaders {
		c.fields.WriteField(hpack.HeaderField{Name: fmt.Sprint("h", i), Value: "v"})
	}
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: c.block.Bytes(), EndHeaders: true})
}

// inBatches takes each of 1,000 streams through some steps, 50 at a time, so that few handlers run at once.
func (c *rawCalls) inBatches(steps ...func(stream uint32)) {
	for first := uint32(3); first < 2000; first += 100 {
		for _, step := range steps {
			for stream := first; stream < first+100; stream += 2 {
				step(stream)
			}
			if c.out.Flush() != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// fillEndedStreams has one reply sent on each stream, ends the handler with a message that is too large, and then
// sends more frames. With a window of zero for replies, gRPC cannot close the stream.
func fillEndedStreams(conn net.Conn, frames int) {
	go io.Copy(io.Discard, conn)
	c := newRawCalls(conn, 0)
	c.inBatches(func(stream uint32) {
		c.begin(stream, tsov1.Oracle_ReserveStream_FullMethodName, 0)
		c.WriteData(stream, false, make([]byte, 5)) // An empty request, which is answered at once.
	}, func(stream uint32) {
		c.WriteData(stream, false, []byte{0, 0, 1, 0, 0}) // The head of a message of 64 KiB.
	})
	c.inBatches(func(stream uint32) {
		for range frames {
			c.WriteData(stream, false, make([]byte, 1025)) // gRPC keeps each such frame in a buffer of 4 KiB.
		}
	})
}

// failCallsUnread reads nothing. Large replies fill the socket, and then calls with many headers fail at once.
func failCallsUnread(conn net.Conn) {
	c := newRawCalls(conn, 1<<30)
	c.begin(1, reflection.ServerReflection_ServerReflectionInfo_FullMethodName, 0)
	request := assert.Must(proto.Marshal(&reflection.ServerReflectionRequest{
		MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "ledgerline.tso.v1.Admin"},
	}))
	for range 2000 {
		c.WriteData(1, false, append([]byte{0, 0, 0, 0, byte(len(request))}, request...))
	}
	c.out.Flush()
	time.Sleep(500 * time.Millisecond)
	c.inBatches(func(stream uint32) {
		c.begin(stream, health.Health_Check_FullMethodName, 400)
		c.WriteData(stream, true, nil)
	})
}

// heapMiB returns the address space that a process's heap and stacks have taken, which stays when they shrink. Unlike
// resident memory, it leaves out what the race detector takes.
func heapMiB(r *rig.Rig, p *cluster.Process) int {
	client := http.Client{Transport: cluster.HTTPTransport(r.Credentials(), trust.Process), Timeout: rig.Patience}
	defer client.CloseIdleConnections()
	response := assert.Must(client.Get("https://" + p.Address + "/metrics"))
	defer response.Body.Close()
	var total float64
	for line := range strings.Lines(string(assert.Must(io.ReadAll(response.Body)))) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if name == "go_memstats_heap_sys_bytes" || name == "go_memstats_stack_sys_bytes" {
			total += assert.Must(strconv.ParseFloat(value, 64))
		}
	}
	if total == 0 {
		r.T.Fatalf("%v does not report its heap: %s", p, response.Status)
	}
	return int(total) >> 20
}

// The limit is for memory that is in use. The garbage collector lets the heap grow to twice that, and takes it in large steps.
func TestOneTenantsClientCannotTakeMoreThanTheClientMemory(t *testing.T) {
	rig.LongTest(t)
	const allowedMiB = 32
	config := rig.Secure
	config.ServerFlags = append(slices.Clone(config.ServerFlags), "--client-memory", fmt.Sprint(allowedMiB))
	config.MemberFlags = append(slices.Clone(config.MemberFlags), "--client-memory", fmt.Sprint(allowedMiB))
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	client := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "one", Tenants: trust.Tenants{{First: 1, Last: 1}}}))
	for _, try := range []struct {
		name        string
		target      *cluster.Process
		connections int
		attack      func(net.Conn)
	}{
		{"much data on ended streams", r.Members()[0], 1, func(conn net.Conn) { fillEndedStreams(conn, 63) }},
		{"a little data on ended streams", r.Servers()[0], 2, func(conn net.Conn) { fillEndedStreams(conn, 16) }},
		{"a full socket", r.Servers()[1], 4, failCallsUnread},
	} {
		before := heapMiB(r, try.target)
		for range try.connections {
			conn := assert.Must(tls.Dial("tcp", try.target.Address, client.Dialing(try.target.Address, trust.Process)))
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(rig.Promise))
			try.attack(conn)
		}
		time.Sleep(500 * time.Millisecond)
		grown := heapMiB(r, try.target) - before
		t.Logf("%s: %s grew by %d MiB", try.name, try.target.Name, grown)
		if grown > 3*allowedMiB {
			t.Errorf("%s: that is too much for --client-memory %d", try.name, allowedMiB)
		}
	}
}
