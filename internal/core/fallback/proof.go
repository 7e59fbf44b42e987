package fallback

import "github.com/ledgerline/tso/internal/core/msg"

// ProvesPathToMember reports whether a datagram that a store member has received counts for NoteReceived. Of another member's, only
// a heartbeat does. Heartbeats grow in a failover, and a path that drops only large datagrams would still pass the rest.
func ProvesPathToMember(m *msg.Message) bool {
	hedge := m.Raft != nil || m.Forward != nil || m.Reserve != nil || m.Reserved != nil || m.Read != 0 || m.ReadReply != nil
	return !hedge && m.Bundle == nil && m.Receipts == nil && m.Membership == nil && m.Detour == nil
}

// EndsExchange reports whether a message may be the last between two processes for a long time, though all is well. If replies to
// forwarded requests are lost, it is for the forwarder to say so.
func EndsExchange(m *msg.Message) bool { return m.Replies != nil }
