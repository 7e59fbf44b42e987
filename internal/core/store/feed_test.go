package store

import (
	"reflect"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

func TestOnlyANewServersUpstreamEncodesAndSendsTheWholeView(t *testing.T) {
	for _, upstream := range []bool{false, true} {
		m := fullSized(t)
		join(t, m)
		m.Grants.Answer(2, "new:1", 0, &msg.Renew{Incarnation: 1000, Follow: upstream})
		m.TakeRenewals(2)
		if encoded := !reflect.ValueOf(m.feed).IsZero(); encoded != upstream { // The feed has no deltas, so it holds the view or nothing.
			t.Errorf("a member encoded the view: %t; it is the server's upstream: %t", encoded, upstream)
		}
		if sent := len(m.Outbox.Messages) > 0; sent != upstream {
			t.Errorf("a member sent the view: %t; it is the server's upstream: %t", sent, upstream)
		}
	}
}

// thinLinks stands for links on which a large message is, or is not, still moving.
type thinLinks bool

func (moving thinLinks) Sending(ids.Address) bool { return bool(moving) }
func (moving thinLinks) Receiving() bool          { return bool(moving) }

func TestAViewIsRepeatedOnlyOnceItHasStoppedMoving(t *testing.T) {
	for _, moving := range []thinLinks{false, true} {
		m := fullSized(t)
		join(t, m)
		m.Outbox.Links = moving
		views := 0
		for now := clock.Instant(2); now < clock.Instant(8*time.Second); now = now.Add(100 * time.Millisecond) {
			m.Grants.Answer(now, "new:1", 0, &msg.Renew{Incarnation: 1000, Follow: true})
			m.TakeRenewals(now)
			for _, sent := range m.Outbox.Messages {
				if sent.To == "new:1" && len(sent.Message.Encode()) > 8<<10 {
					views++
				}
			}
			m.Outbox.Reset()
		}
		if views == 0 || (views == 1) != bool(moving) {
			t.Errorf("the view was sent %d times; it was still moving: %t", views, moving)
		}
	}
}
