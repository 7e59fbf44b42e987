package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"

	"github.com/ledgerline/tso/internal/lab/echo"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Echo returns a Dialer for `tso echo` servers, which spreads the tenants over the servers.
func Echo(addresses []string) Dialer {
	return func(ctx context.Context) (Client, error) {
		var c echoClient
		for _, address := range addresses {
			server, err := net.ResolveUDPAddr("udp", address)
			if err != nil {
				return nil, err
			}
			c.servers = append(c.servers, netip.AddrPortFrom(server.AddrPort().Addr().Unmap(), uint16(server.Port)))
		}
		var err error
		c.Client, err = echo.NewClient(placeOf(ctx).IP)
		if err != nil {
			return nil, err
		}
		return c, nil
	}
}

// ThinEcho is a light load on `tso echo` servers, which a generator offers while it loads the oracle. It is a
// control: a delay that also shows in the echoes comes from the machines or the network, not from the oracle.
type ThinEcho struct {
	Addresses []string // With none, there is no thin echo.
	Rate      float64  // Requests a second, from all clients together; 0 means defaultThinPart of the oracle's.
	Raw       bool     // As in Config.
}

const defaultThinPart = 0.02

// Start offers the thin echo from as many clients as the oracle's workload has,
// evenly to all addresses. The function stop returns its calls, and may be repeated.
func (t ThinEcho) Start(ctx context.Context, oracle Workload) (stop func() []history.Call, err error) {
	if len(t.Addresses) == 0 {
		return func() []history.Call { return nil }, nil
	}
	w := oracle
	w.Tenants = NewWorkload(0, len(t.Addresses), 0).Tenants // Echo deals one to each address.
	w.Skew, w.WorkingSet = 0, len(t.Addresses)
	w.Rate = cmp.Or(t.Rate, max(oracle.Rate*defaultThinPart, 1))
	load, err := Start(ctx, Config{Raw: t.Raw}.EchoDialer(t.Addresses), w)
	if err != nil {
		return nil, fmt.Errorf("thin echo: %w", err)
	}
	return load.Stop, nil
}

type echoClient struct {
	*echo.Client
	servers []netip.AddrPort
}

func (c echoClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	number, err := c.Ask(ctx, c.servers[tenant%uint64(len(c.servers))])
	if err != nil {
		return 0, history.GaveUp, err
	}
	return number, history.Issued, nil
}
