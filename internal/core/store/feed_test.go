package store

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
)

func TestOnlyANewServersUpstreamEncodesTheWholeView(t *testing.T) {
	for _, upstream := range []bool{false, true} {
		m := fullSized(t)
		join(t, m)
		m.Grants.Answer(2, "new:1", 0, &msg.Renew{Incarnation: 1000, Follow: upstream})
		m.TakeRenewals(2)
		if encoded := len(m.Outbox.Messages) > 0; encoded != upstream {
			t.Errorf("a member encoded the view: %t; it is the server's upstream: %t", encoded, upstream)
		}
	}
}
