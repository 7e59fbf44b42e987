package cluster

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestProbedPortIsFreeThoughOtherGoroutinesStartCommands(t *testing.T) {
	var commands sync.WaitGroup
	defer commands.Wait()
	done := make(chan struct{})
	defer close(done)
	for range 4 {
		commands.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					_ = exec.Command("true").Run()
				}
			}
		})
	}
	for range 500 {
		var free ports
		address, err := free.take(0, 0)
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
		t.Cleanup(free.release) // A command may hold a copy of the listener for a moment, so nobody may draw this pair yet.
	}
}
