package node

import (
	"fmt"
	"reflect"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/core/msg"
)

// MaxServerBytes is room for a raise of every group there can be. Only members send snapshots.
const MaxServerBytes = 4 << 20

// senders says who may set each field of a wire.Message. Under TLS, nobody may set one that is not here.
var senders = map[string]trust.Role{
	"Cluster": trust.Process,

	"Raft": trust.Store, "Heartbeat": trust.Store, "Join": trust.Store, "JoinReply": trust.Store, "Forward": trust.Store,
	"Probe": trust.Store, "Detour": trust.Store, "Grant": trust.Store, "Deltas": trust.Store, "Raised": trust.Store,
	"ClockQuery": trust.Store,

	"Renew": trust.Server, "Proposal": trust.Server, "Relay": trust.Server, "ClockAnswer": trust.Server,

	"Relayed": trust.Process, "Load": trust.Process, "Unheard": trust.Process,
}

// readMessage decodes a peer's message, unless it holds something that the peer's role has no business saying.
// The cores see to the rest: that a server speaks only of its own incarnation and groups.
func readMessage(from trust.Role, payload []byte) (*msg.Message, error) {
	if from == trust.Server && len(payload) > MaxServerBytes {
		return nil, fmt.Errorf("a server's message of %d bytes is over the limit of %d", len(payload), MaxServerBytes)
	}
	message := new(msg.Message)
	if err := codec.Decode(payload, message); err != nil || from == trust.Unchecked.Role {
		return message, err
	}
	for field, value := range reflect.ValueOf(message).Elem().Fields() {
		if !value.IsZero() && !from.In(senders[field.Name]) {
			return nil, fmt.Errorf("a %v may not send a %s", from, field.Name)
		}
	}
	return message, nil
}
