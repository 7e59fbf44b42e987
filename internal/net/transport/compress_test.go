package transport

import (
	"bufio"
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

// A large message costs TCP many round trips on a lossy path. test/packets shows what that did to a failover.
func TestALinkSendsALargeRegularMessageInFewBytes(t *testing.T) {
	var view strings.Builder
	for group := range 2000 {
		fmt.Fprintf(&view, "group %d has server-1:7001, server-2:7001 and server-3:7001\n", group)
	}
	sender, receiver := start(t, "127.0.0.1:0"), start(t, "127.0.0.1:0")
	sender.Send(receiver.Address(), []byte(view.String()))
	receiver.expect(t, sender, view.String())

	tap := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer tap.Close()
	sender.Send(tap.Addr().String(), []byte(view.String()))
	conn := assert.Must(tap.Accept())
	defer conn.Close()
	for stream := bufio.NewReader(conn); ; {
		frame := assert.Must(readFrame(stream))
		if len(frame) == headerBytes+len(sender.Address()) { // A link may begin with an empty message.
			continue
		}
		if len(frame) > view.Len()/5 {
			t.Errorf("a message of %d bytes took %d", view.Len(), len(frame))
		}
		return
	}
}

func TestAPayloadThatExpandsTooFarIsRefused(t *testing.T) {
	var bomb bytes.Buffer
	w := assert.Must(flate.NewWriter(&bomb, flate.BestSpeed))
	assert.Must(w.Write(make([]byte, MaxServerBytes+1)))
	assert.NoError(w.Close())
	for _, packed := range [][]byte{bomb.Bytes(), bomb.Bytes()[:10], nil} {
		if _, err := expand(packed, compressionLimit(false)); !errors.Is(err, errMalformed) {
			t.Errorf("expand of %d bytes returned %v; want %v", len(packed), err, errMalformed)
		}
	}
}

func TestViewOfALargeFleetIsCompressed(t *testing.T) {
	view := bytes.Repeat([]byte("group of three servers\n"), MaxServerBytes/20)
	encode := func() *[]byte { return &view }
	sender, receiver := start(t, "127.0.0.1:0"), start(t, "127.0.0.1:0")
	sender.SendInTurn(receiver.Address(), len(view), encode)
	receiver.expect(t, sender, string(view))

	tap := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer tap.Close()
	sender.SendInTurn(tap.Addr().String(), len(view), encode)
	conn := assert.Must(tap.Accept())
	defer conn.Close()
	var frame []byte
	for stream := bufio.NewReader(conn); len(frame) <= headerBytes+len(sender.Address()); {
		frame = assert.Must(readFrame(stream))
	}
	if !isCompressed(frame) {
		t.Errorf("a view of %d bytes took %d; want it compressed", len(view), len(frame))
	}
}
