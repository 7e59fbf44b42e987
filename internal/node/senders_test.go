package node

import (
	"reflect"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestEveryKindOfMessageHasItsSenders(t *testing.T) {
	for field := range reflect.TypeFor[msg.Message]().Fields() {
		if field.IsExported() && senders[field.Name] == 0 {
			t.Errorf("under TLS nobody could send a %s; give it a line in senders", field.Name)
		}
	}
}

func TestARoleSendsOnlyItsOwnMessages(t *testing.T) {
	for name, try := range map[string]struct {
		message msg.Message
		senders trust.Role
	}{
		"a grant":                         {msg.Message{Grant: &msg.Grant{}}, trust.Store},
		"a change of the view":            {msg.Message{Deltas: []view.Delta{{}}}, trust.Store},
		"a ceiling":                       {msg.Message{Raised: &msg.Raised{}}, trust.Store},
		"a command":                       {msg.Message{Forward: &catalog.Command{}}, trust.Store},
		"a renewal":                       {msg.Message{Renew: &msg.Renew{}}, trust.Server},
		"forwarded requests":              {msg.Message{Requests: []wire.Request{{}}}, trust.Server},
		"a ceiling hidden among requests": {msg.Message{Requests: []wire.Request{{}}, Raised: &msg.Raised{}}, 0},
	} {
		for _, role := range []trust.Role{trust.Unauthenticated, trust.Store, trust.Server, trust.Client, trust.Operator} {
			if _, err := ReadMessage(role, try.message.Encode()); (err == nil) != role.In(try.senders) {
				t.Errorf("%s from a %v: %v", name, role, err)
			}
		}
	}
}

// The primary of a very busy tenant reads one such message for each turn of each forwarder.
func BenchmarkReadForwardedRequest(b *testing.B) {
	request := wire.Request{ID: 1 << 60, Cluster: 1 << 60, Tenant: 1, Count: 40, Group: 1, Seen: ids.Position{Term: 1 << 40, Revision: 99}, Mode: wire.Standby, Combined: 40}
	payload := (&msg.Message{Cluster: 1 << 60, Requests: []wire.Request{request}}).Encode()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := ReadMessage(trust.Server, payload); err != nil {
			b.Fatal(err)
		}
	}
}
