package limits

import (
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// gRPC answers some malformed frames by resetting their stream, and then acts as if they had never come.
func TestMalformedFramesHideNoCallFromTheClientMemory(t *testing.T) {
	rig.LongTest(t)
	const allowedMiB = 32
	config := rig.Secure
	config.ServerFlags = append(slices.Clone(config.ServerFlags), "--client-memory", fmt.Sprint(allowedMiB))
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	client := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "one", Tenants: trust.Tenants{{First: 1, Last: 1}}}))
	malformed := func(c *rawCalls, stream uint32) { // A header's name may have no capital.
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: []byte("\x00\x01A\x01b"), EndHeaders: true})
	}
	for i, try := range []struct {
		name   string
		before func(c *rawCalls, stream uint32)
	}{
		{"on the last stream that there can be", func(c *rawCalls, _ uint32) { malformed(c, 1<<31-1) }},
		{"on the call's own stream", malformed},
	} {
		target := r.Servers()[i]
		before := heapMiB(r, target)
		for range 2 {
			conn := assert.Must(tls.Dial("tcp", target.Address, client.Dialing(target.Address, trust.Process)))
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(rig.Promise))
			go io.Copy(io.Discard, conn)
			c := newRawCalls(conn, 0)
			c.inBatches(func(stream uint32) { // As in fillEndedStreams.
				try.before(c, stream)
				c.begin(stream, tsov1.Oracle_ReserveStream_FullMethodName, 0)
				c.WriteData(stream, false, make([]byte, 5))
			}, func(stream uint32) {
				c.WriteData(stream, false, []byte{0, 0, 1, 0, 0})
			})
			c.inBatches(func(stream uint32) {
				for range 63 {
					c.WriteData(stream, false, make([]byte, 1025))
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		grown := heapMiB(r, target) - before
		t.Logf("%s: %s grew by %d MiB", try.name, target.Name, grown)
		if grown > 3*allowedMiB {
			t.Errorf("%s: that is too much for --client-memory %d", try.name, allowedMiB)
		}
	}
}
