package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/net/port"
)

func frameOf(sender string, payload []byte) []byte {
	return append(appendFlaggedHead(nil, sender, 1, payload, 0), payload...)
}

func TestEveryFlippedBitAndEveryTruncationIsRefused(t *testing.T) {
	valid := frameOf("store-1:7000", []byte("grant"))
	for bit := range 8 * len(valid) {
		flipped := bytes.Clone(valid)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, frame := range [][]byte{flipped, valid[:bit/8]} {
			if _, _, err := decodeFrame(frame); !errors.Is(err, errMalformed) {
				t.Fatalf("decodeFrame(%q) = %v; want %v", frame, err, errMalformed)
			}
		}
	}
}

func TestANewerFrameIsRefusedByName(t *testing.T) {
	newer := frameOf("store-1:7000", []byte("grant"))
	newer[versionAt]++
	_, _, asDatagram := decodeFrame(newer)
	_, asStream := readFrame(bufio.NewReader(bytes.NewReader(newer)))
	for _, err := range []error{asDatagram, asStream} {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("version ", version+1)) {
			t.Errorf("got %v; want it to name the version", err)
		}
	}
}

func TestAClaimedSizeAllocatesAlmostNothing(t *testing.T) {
	lie := frameOf("liar:1", nil)
	binary.BigEndian.PutUint32(lie[payloadSizeAt:], MaxPayloadBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readFrame(bufio.NewReader(bytes.NewReader(lie)))
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, errMalformed) || spent > 12<<20 {
		t.Fatalf("a header alone cost %d bytes, with error %v", spent, err)
	}
}

func TestAFloodOfLargeFramesCostsOnlyItsSenderItsLinks(t *testing.T) {
	authority, server, member := acquainted(t)
	flooder := credentialsOf(authority, trust.Server, "flooder:1")
	lie := frameOf("flooder:1", nil)
	binary.BigEndian.PutUint32(lie[payloadSizeAt:], MaxPayloadBytes)
	ended := make(chan string, 100)
	for range port.DefaultMemory/MaxPayloadBytes + 1 {
		conn := assert.Must(tls.Dial("tcp", member.Address(), flooder.Dialing(member.Address(), trust.Store)))
		defer conn.Close()
		assert.Must(conn.Write(lie))
		go func() {
			conn.Read(make([]byte, 1))
			ended <- ""
		}()
	}
	next(t, ended)
	server.Send(member.Address(), []byte("renew"))
	member.expect(t, server, "renew")
	if used := member.pools.Cluster.Used().Bytes; used > port.DefaultMemory {
		t.Errorf("%d bytes may arrive at once", used)
	}
}

// FuzzFrames reads its input as a datagram and as a stream. Whatever is accepted must be just what a sender writes.
func FuzzFrames(f *testing.F) {
	f.Add(frameOf("a:1", nil))
	f.Add(append(frameOf("a:1", []byte("one")), frameOf("[::1]:2", []byte("two"))...))
	f.Add([]byte(port.HTTP2Preface))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, stream := data, bufio.NewReader(bytes.NewReader(data))
		for {
			sender, payload, err := decodeFrame(frame)
			if err == nil && !bytes.Equal(append(appendFlaggedHead(nil, string(sender), binary.BigEndian.Uint64(frame[serialAt:]), payload, 0), payload...), frame) {
				t.Fatalf("%q was accepted as %q from %q", frame, payload, sender)
			}
			if frame, err = readFrame(stream); err == io.EOF || errors.Is(err, errMalformed) {
				return
			} else if err != nil {
				t.Fatalf("untyped error: %v", err)
			}
		}
	})
}
