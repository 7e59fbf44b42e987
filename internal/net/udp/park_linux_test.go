package udp

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

// awaitParked returns once a goroutine that runs a function waits in Go's poller, and so holds no processor.
func awaitParked(t *testing.T, function string) {
	t.Helper()
	stacks := make([]byte, 1<<20)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
			if strings.Contains(stack, "[IO wait") && strings.Contains(stack, function) {
				return
			}
		}
	}
	t.Fatalf("%s does not give up its processor", function)
}

func TestParkedWaiterHoldsNoProcessorAndMissesNothing(t *testing.T) {
	sockets, client := listenAnywhere(t, net.IPv4(127, 0, 0, 1))
	watched, w := Watched{sockets[0], nil, sockets[1]}, assert.Must(NewWaiter())
	defer w.Close()
	park := func(end func()) (hasPacket bool) {
		done := make(chan bool)
		go func() {
			done <- w.Park(time.Hour, watched)[2]
		}()
		awaitParked(t, "(*Waiter).Park")
		end()
		return <-done
	}
	if park(w.Wake) {
		t.Error("a wake was taken for a packet")
	}
	w.Park(time.Millisecond, watched) // Only its limit can end this one, and must not end the next too.
	if !park(func() { assert.Must(client.Write([]byte("request"))) }) {
		t.Error("the packet was not reported")
	}
	if ready := w.Wait(time.Hour, watched)[2]; !ready || w.parking.poller != nil {
		t.Errorf("once busy, the waiter sees the packet: %v; Go's poller is still woken: %v", ready, w.parking.poller != nil)
	}
}
