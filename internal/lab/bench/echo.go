package bench

import (
	"context"
	"net"
	"net/netip"

	"github.com/ledgerline/tso/internal/lab/echo"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Echo dials `tso echo` servers, and deals the tenants out among them.
func Echo(addresses []string) Dialer {
	return func(context.Context) (Client, error) {
		var c echoClient
		for _, address := range addresses {
			server, err := net.ResolveUDPAddr("udp", address)
			if err != nil {
				return nil, err
			}
			c.servers = append(c.servers, server.AddrPort())
		}
		var err error
		if c.Client, err = echo.NewClient(); err != nil {
			return nil, err
		}
		return c, nil
	}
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
