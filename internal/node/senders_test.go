package node

import (
	"reflect"
	"testing"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/codec"
	"github.com/ledgerline/tso/internal/trust"
	"github.com/ledgerline/tso/internal/wire"
)

func TestEveryKindOfMessageHasItsSenders(t *testing.T) {
	for field := range reflect.TypeFor[wire.Message]().Fields() {
		if field.IsExported() && senders[field.Name] == 0 {
			t.Errorf("under TLS nobody could send a %s; give it a line in senders", field.Name)
		}
	}
}

func TestARoleSendsOnlyItsOwnMessages(t *testing.T) {
	for story, try := range map[string]struct {
		message wire.Message
		senders trust.Role
	}{
		"a promise":                   {wire.Message{Promise: &wire.Promise{}}, trust.Store},
		"a change of the view":        {wire.Message{Deltas: []catalog.Delta{{}}}, trust.Store},
		"a ceiling":                   {wire.Message{Raised: &wire.Raised{}}, trust.Store},
		"a command":                   {wire.Message{Forward: &catalog.Command{}}, trust.Store},
		"a renewal":                   {wire.Message{Renew: &wire.Renew{}}, trust.Server},
		"a relay":                     {wire.Message{Relay: &wire.Request{}}, trust.Server},
		"a promise hidden in a relay": {wire.Message{Relay: &wire.Request{}, Promise: &wire.Promise{}}, 0},
	} {
		for _, role := range []trust.Role{trust.Stranger, trust.Store, trust.Server, trust.Client, trust.Operator} {
			if _, err := readMessage(role, codec.Encode(try.message)); (err == nil) != role.In(try.senders) {
				t.Errorf("%s from a %v: %v", story, role, err)
			}
		}
	}
}
