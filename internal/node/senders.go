package node

import (
	"fmt"
	"reflect"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/core/msg"
)

// MaxServerBytes limits the size of a message from a timestamp server. It has room for a proposal that raises the
// ceiling of every possible group. Snapshots are larger, but only store members send those.
const MaxServerBytes = 4 << 20

// senders says which roles may set each field of a msg.Message. Under TLS, a field that is not listed is refused
// from everyone.
var senders = map[string]trust.Role{
	"Cluster": trust.Process,

	"Raft": trust.Store, "Heartbeat": trust.Store, "Join": trust.Store, "JoinReply": trust.Store, "Forward": trust.Store,
	"Probe": trust.Store, "Detour": trust.Store, "Grant": trust.Store, "Deltas": trust.Store, "Raised": trust.Store,
	"ClockQuery": trust.Store, "Watch": trust.Store, "Membership": trust.Store,

	"Testimony": trust.Server, "Renew": trust.Server, "Proposal": trust.Server, "Requests": trust.Server, "KeysRevision": trust.Server, "ClockAnswer": trust.Server,

	"Replies": trust.Process, "Load": trust.Process, "Unheard": trust.Process, "Shortage": trust.Process,
}

// readMessage decodes a peer's message, and refuses a message that the peer's role may not send. The cores check the
// rest: that a server speaks only of its own incarnation and groups.
func readMessage(from trust.Role, payload []byte) (*msg.Message, error) {
	if from == trust.Server && len(payload) > MaxServerBytes {
		return nil, fmt.Errorf("a server's message of %d bytes is over the limit of %d", len(payload), MaxServerBytes)
	}
	message, err := msg.Decode(payload)
	if err != nil || from == trust.Unchecked.Role {
		return message, err
	}
	for field, value := range reflect.ValueOf(message).Elem().Fields() {
		if !value.IsZero() && !from.In(senders[field.Name]) {
			return nil, fmt.Errorf("a %v may not send a %s", from, field.Name)
		}
	}
	return message, nil
}
