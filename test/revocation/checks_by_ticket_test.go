package revocation

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/clientconn"
	"github.com/ledgerline/tso/test/rig"
)

// noCore is a clientconn.Handler that does nothing, and so asks no server for the members.
type noCore struct{}

func (noCore) ReceiveDatagram(trust.Role, *ticket.Held, []wire.Reply)   {}
func (noCore) ReceiveStreamed(ids.Address, *trust.Identity, wire.Reply) {}
func (noCore) EndBurst()                                                {}
func (noCore) Unreachable(ids.Address, error)                           {}
func (noCore) Failed(ids.Address, error)                                {}
func (noCore) NoteAnswering([]ids.Address)                              {}
func (noCore) StartOver([]ids.Address)                                  {}
func (noCore) Contact() clientconn.Contact                              { return clientconn.Contact{} }

func TestChecksReachTheTicketsOtherMembersWithoutAServersHelp(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	known, server := rig.Without(r.Members(), r.Leader())[0], clientconn.Source{Server: &trust.Identity{Role: trust.Server}}
	connect := func() *clientconn.Conn {
		address := ids.Address(known.Address)
		conn := assert.Must(clientconn.New(clientconn.Config{Store: []ids.Address{address}, Credentials: r.Credentials()}, noCore{}))
		t.Cleanup(conn.Close)
		conn.Send(client.Send{To: address, ToStore: true, Datagram: true, Requests: []wire.Request{{Tenant: 1, Count: 1}}})
		rig.Eventually(t, "the known member answers a check", func() bool { return !conn.LacksCheck(clock.Now()) })
		return conn
	}
	served, putOff := connect(), connect()
	known.Kill()
	time.Sleep(ticket.CheckLife)
	rig.Eventually(t, "the checks lapse", func() bool { return served.LacksCheck(clock.Now()) && putOff.LacksCheck(clock.Now()) })

	for began := time.Now(); served.LacksCheck(clock.Now()) || putOff.LacksCheck(clock.Now()); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > rig.Promise {
			t.Fatal("no other member has answered a check")
		}
		served.BelievesNow(server)
		putOff.NotePutOff(server)
	}
}
