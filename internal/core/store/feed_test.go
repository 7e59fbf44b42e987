package store

import (
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
)

func TestOnlyANewServersSourceEncodesTheWholeView(t *testing.T) {
	for _, source := range []bool{false, true} {
		m := fullSized(t)
		m.Step(2, "new:1", &msg.Message{Renew: &msg.Renew{Incarnation: 1000, Follow: source}})
		if encoded := m.feed.whole.message != nil; encoded != source {
			t.Errorf("a member encoded the view: %t; it is the server's source: %t", encoded, source)
		}
	}
}
