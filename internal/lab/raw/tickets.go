package raw

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
)

// tickets is a client's ticket, and the goroutine that fetches the next.
type tickets struct {
	*ticket.Cache
	store atomic.Pointer[[]ids.Address]
	stop  context.CancelFunc
}

// keepTickets returns once the client has a ticket.
func keepTickets(ctx context.Context, config Config, store []ids.Address) (*tickets, error) {
	life, stop := context.WithCancel(context.Background())
	t := &tickets{Cache: ticket.NewCache(config.Credentials), stop: stop}
	t.store.Store(&store)
	if config.Source.IsValid() {
		t.Source = net.TCPAddrFromAddrPort(netip.AddrPortFrom(config.Source, 0))
	}
	var failure atomic.Value
	failure.Store("no member has answered")
	filled := dial.NewSignal()
	go t.Keep(life, func() []ids.Address { return *t.store.Load() }, filled.Raise, func(_ ids.Address, why error) { failure.Store(why.Error()) })
	for !t.HasTicket() {
		t.FetchIfDue()
		select {
		case <-filled:
		case <-time.After(dial.HedgeDelay):
		case <-ctx.Done():
			stop()
			return nil, fmt.Errorf("no ticket: %s: %w", failure.Load(), ctx.Err())
		}
	}
	return t, nil
}

// follow says where the store is now.
func (t *tickets) follow(store []ids.Address) {
	if !slices.Equal(*t.store.Load(), store) {
		t.store.Store(new(store))
	}
}
