package udp

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSparePortThatCannotBeOpenedIsNotTriedForEachDatagram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spares := Spares{IP: net.IP{1, 2, 3}, Read: func(*Polled) {}} // No socket can be bound to that.
		defer spares.Close()
		if spares.At(1) != nil {
			t.Fatal("a socket was opened at an invalid IP")
		}
		spares.IP = net.IPv4(127, 0, 0, 1)
		if spares.At(1) != nil {
			t.Error("it tried again at once")
		}
		time.Sleep(reopenGap)
		if spares.At(1) == nil {
			t.Error("it never tried again")
		}
	})
}
