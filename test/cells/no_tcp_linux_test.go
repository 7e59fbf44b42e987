package cells

import (
	"net"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// relayDatagrams returns an address that leads to another by UDP, and refuses TCP.
func relayDatagrams(t *testing.T, to string) string {
	front := assert.Must(net.ListenPacket("udp", "127.0.0.9:0"))
	t.Cleanup(func() { front.Close() })
	go func() {
		backs := map[string]net.Conn{}
		for packet := make([]byte, 1<<16); ; {
			n, from, err := front.ReadFrom(packet)
			if err != nil {
				return
			}
			if backs[from.String()] == nil {
				back := assert.Must(net.Dial("udp", to))
				defer back.Close()
				backs[from.String()] = back
				go relayReplies(back, front, from)
			}
			backs[from.String()].Write(packet[:n])
		}
	}()
	return front.LocalAddr().String()
}

func relayReplies(back net.Conn, front net.PacketConn, to net.Addr) {
	for packet := make([]byte, 1<<16); ; {
		n, err := back.Read(packet)
		if err != nil {
			return
		}
		front.WriteTo(packet[:n], to)
	}
}

func TestCallerWithoutTCPIsServedWhileAnotherCellIsDown(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 2, few).link()
	var store []string
	for _, member := range f.Store() {
		store = append(store, relayDatagrams(t, member))
	}
	rig.KillAll(f.cells[1].Processes())
	client := assert.Must(tso.Dial(t.Context(), store, tso.WithCluster(uint64(f.OwnCluster())), tso.WithCell(f.cells[1].Store())))
	defer client.Close()
	f.CallOnce(0, byGo(client), 1)
}
