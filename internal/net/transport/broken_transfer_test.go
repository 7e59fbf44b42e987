package transport

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// A congested link ends a connection now and then. A log that takes longer than that arrives only if its transfer goes on where it stopped.
func TestLargeMessageArrivesThoughEachConnectionCarriesOnlyHalfOfIt(t *testing.T) {
	if knownbug.Expect(t, `the message has not arrived`) {
		return
	}
	payload := make([]byte, 512<<10)
	rand.Read(payload)
	a, b := listen(t, anyPort), start(t, anyPort)
	a.Start()
	proxy := assert.Must(net.Listen("tcp", anyPort))
	defer proxy.Close()
	halves := make(chan struct{}, 1000)
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			go func() {
				defer in.Close()
				out, err := net.Dial("tcp", b.Address())
				if err != nil {
					return
				}
				defer out.Close()
				go io.Copy(in, out)
				if _, err := io.CopyN(out, in, int64(len(payload)/2)); err == nil {
					halves <- struct{}{}
				}
			}()
		}
	}()
	for carried, deadline := 0, time.After(patience); carried < 4; {
		a.Send(proxy.Addr().String(), payload)
		select {
		case <-b.inbox:
			return
		case <-halves:
			carried++
		case <-time.After(time.Second):
		case <-deadline:
			t.Fatal("the link has carried too little")
		}
	}
	t.Error("the link has carried twice its size, and the message has not arrived")
}
