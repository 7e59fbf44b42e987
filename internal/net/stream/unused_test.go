package stream

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// failures is a Handler for streams that cannot be opened.
type failures chan error

func (failures) ReceiveStreamed(ids.Address, *trust.Identity, wire.Reply) {}
func (f failures) Unreachable(_ ids.Address, why error)                   { f <- why }

func TestAddressThatIsNoLongerUsedLeavesNothingBehind(t *testing.T) {
	failed := make(failures, 1)
	p := NewPool(nil, failed)
	defer p.Close()
	p.linkLife = time.Millisecond
	for range 2 { // The address can be used again.
		p.Send("127.0.0.1:0", trust.Server, wire.Request{})
		<-failed
		ended := make(chan struct{})
		go func() {
			p.running.Wait()
			close(ended)
		}()
		select {
		case <-ended:
		case <-time.After(10 * time.Second):
			t.Fatal("the link's goroutine still runs")
		}
		if len(p.links) > 0 {
			t.Fatal("the pool keeps the link")
		}
	}
}
