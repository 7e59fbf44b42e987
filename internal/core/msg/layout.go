package msg

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/lease"
)

// Renewals and grants are most of the messages between processes, so they have a fixed format that needs neither
// allocation nor reflection:
//
//	kind (1) | version (1) | words (8 each, big-endian): the cluster, the flags from the lowest bit, the other fields
//
// The transport adds a checksum, and under TLS authenticates the sender.
const (
	kindRenew = 0x81 // No version of package codec, which begins every other message, is this high.
	kindGrant = 0x82

	layoutVersion = 1
)

// IsRenew reports whether an encoded message claims to be a Renew.
func IsRenew(data []byte) bool { return len(data) > 0 && data[0] == kindRenew }

// IsGrant reports whether an encoded message claims to be a Grant.
func IsGrant(data []byte) bool { return len(data) > 0 && data[0] == kindGrant }

// AppendLease appends the encoding of a message that is AboutLease.
func (m *Message) AppendLease(to []byte) []byte {
	if r := m.Renew; r != nil {
		return appendWords(to, kindRenew, uint64(m.Cluster), packFlags(r.Ready, r.Follow, r.Isolated, r.Stopped, r.Missed),
			uint64(r.Incarnation), uint64(r.Round), uint64(r.Nonce), uint64(r.Completed), uint64(r.Length),
			r.View.Term, uint64(r.View.Revision), r.Committed.Term, uint64(r.Committed.Revision), r.Members.Term, uint64(r.Members.Revision))
	}
	g := m.Grant
	return appendWords(to, kindGrant, uint64(m.Cluster), packFlags(g.CanCommit, g.Revoking),
		uint64(g.Incarnation), uint64(g.Round), uint64(g.Nonce), uint64(g.Completed), uint64(g.Time), uint64(g.Transit),
		g.Changed.Term, uint64(g.Changed.Revision))
}

// Decode fills r from an encoded message that IsRenew, and returns the message's cluster.
func (r *Renew) Decode(data []byte) (ids.ClusterID, error) {
	var w [13]uint64
	err := readWords(w[:], data)
	unpackFlags(w[1], &r.Ready, &r.Follow, &r.Isolated, &r.Stopped, &r.Missed)
	r.Incarnation, r.Round, r.Nonce, r.Completed = ids.Incarnation(w[2]), lease.Round(w[3]), lease.Nonce(w[4]), lease.Round(w[5])
	r.Length, r.View, r.Committed, r.Members = time.Duration(w[6]), position(w[7:]), position(w[9:]), position(w[11:])
	return ids.ClusterID(w[0]), err
}

// Decode fills g from an encoded message that IsGrant, and returns the message's cluster.
func (g *Grant) Decode(data []byte) (ids.ClusterID, error) {
	var w [10]uint64
	err := readWords(w[:], data)
	unpackFlags(w[1], &g.CanCommit, &g.Revoking)
	g.Incarnation, g.Round, g.Nonce, g.Completed = ids.Incarnation(w[2]), lease.Round(w[3]), lease.Nonce(w[4]), lease.Round(w[5])
	g.Time, g.Transit, g.Changed = stamp.Timestamp(w[6]), time.Duration(w[7]), position(w[8:])
	return ids.ClusterID(w[0]), err
}

func appendWords(to []byte, kind byte, words ...uint64) []byte {
	to = append(to, kind, layoutVersion)
	for _, word := range words {
		to = binary.BigEndian.AppendUint64(to, word)
	}
	return to
}

// readWords fills words from a message that holds exactly so many.
func readWords(words []uint64, data []byte) error {
	if len(data) > 1 && data[1] != layoutVersion {
		return fmt.Errorf("a renewal or grant has format version %d, and this build reads only version %d", data[1], layoutVersion)
	}
	if len(data) != 2+8*len(words) {
		return fmt.Errorf("a renewal or grant of %d bytes is malformed", len(data))
	}
	for i := range words {
		words[i] = binary.BigEndian.Uint64(data[2+8*i:])
	}
	return nil
}

func position(words []uint64) ids.Position {
	return ids.Position{Term: words[0], Revision: ids.Revision(words[1])}
}

func packFlags(flags ...bool) (word uint64) {
	for i, set := range flags {
		if set {
			word |= 1 << i
		}
	}
	return word
}

func unpackFlags(word uint64, flags ...*bool) {
	for i, flag := range flags {
		*flag = word>>i&1 == 1
	}
}
