package raw

import (
	"net/netip"
	"time"

	"github.com/ledgerline/tso/internal/lab/echo"
)

// echoes is the protocol of `tso echo`.
type echoes struct {
	Client
	servers []string
}

// DialEcho returns a client that spreads the tenants over some echoes. It sends from source, if that is valid.
func DialEcho(servers []string, source netip.Addr) (*Client, error) {
	source, err := sourceFor(source, servers[0])
	if err != nil {
		return nil, err
	}
	e := &echoes{servers: servers}
	e.Client = newClient(e, source)
	return &e.Client, nil
}

func (e *echoes) begin(now time.Duration, call *Call) {
	t := e.thread
	t.name(call)
	server := t.findOrAddPeer(e.servers[uint64(call.Tenant.id)%uint64(len(e.servers))])
	t.ask(now, call, server, echo.Request(t.plain[:], call.id), echo.ResendAfter)
}

func (e *echoes) retry(now time.Duration, call *Call) {
	e.thread.ask(now, call, call.to, echo.Request(e.thread.plain[:], call.id), 2*call.timeout)
}

func (e *echoes) receive(now time.Duration, packet []byte) {
	id, number, _ := echo.ParseReply(packet) // No request has the ID 0.
	if call := e.thread.asked[id]; call != nil {
		e.thread.answer(now, call, number)
	}
}

func (*echoes) cancel(*Call) {}
func (*echoes) close()       {}
