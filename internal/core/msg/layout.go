package msg

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Renewals and grants are most of the messages between processes, so they have a fixed format that needs no
// allocation:
//
//	kind (1) | version (1) | cluster (8) | the fields, in the order of the type's layout method
//
// A number takes 8 bytes and is big-endian, and a flag takes one byte. The transport adds a checksum, and under TLS
// authenticates the sender.
const (
	kindRenew = 0x81 // No version of package codec, which begins every other message, is this high.
	kindGrant = 0x82

	layoutVersion = 1

	// MaxLeaseBytes is room for either message.
	MaxLeaseBytes = 160
)

func (r *Renew) layout(c *cursor) {
	number(c, &r.Incarnation)
	number(c, &r.Round)
	number(c, &r.Nonce)
	number(c, &r.Length)
	number(c, &r.Completed)
	c.position(&r.View)
	c.position(&r.Committed)
	c.position(&r.Members)
	c.flags(&r.Ready, &r.Follow, &r.Isolated, &r.Stopped, &r.Missed)
}

func (g *Grant) layout(c *cursor) {
	number(c, &g.Incarnation)
	number(c, &g.Round)
	number(c, &g.Nonce)
	number(c, &g.Completed)
	number(c, &g.Time)
	number(c, &g.Transit)
	c.position(&g.Changed)
	c.flags(&g.CanCommit, &g.Revoking)
}

// IsRenew reports whether an encoded message claims to be a Renew.
func IsRenew(data []byte) bool { return len(data) > 0 && data[0] == kindRenew }

// IsGrant reports whether an encoded message claims to be a Grant.
func IsGrant(data []byte) bool { return len(data) > 0 && data[0] == kindGrant }

// AppendLease appends the encoding of a message that is AboutLease.
func (m *Message) AppendLease(to []byte) []byte {
	c := cursor{data: slices.Grow(to, MaxLeaseBytes)[:len(to)+MaxLeaseBytes], at: len(to), writing: true}
	if m.Renew != nil {
		c.head(kindRenew, &m.Cluster)
		m.Renew.layout(&c)
	} else {
		c.head(kindGrant, &m.Cluster)
		m.Grant.layout(&c)
	}
	return c.data[:c.at]
}

// Decode fills r from an encoded message, and returns the message's cluster.
func (r *Renew) Decode(data []byte) (cluster ids.ClusterID, err error) {
	c := cursor{data: data}
	c.head(kindRenew, &cluster)
	r.layout(&c)
	return cluster, c.check()
}

// Decode fills g from an encoded message, and returns the message's cluster.
func (g *Grant) Decode(data []byte) (cluster ids.ClusterID, err error) {
	c := cursor{data: data}
	c.head(kindGrant, &cluster)
	g.layout(&c)
	return cluster, c.check()
}

// cursor moves along an encoded message, and either writes fields to it or reads them from it. One list of fields so
// serves for both.
type cursor struct {
	data    []byte
	at      int // May pass the end of data, if a message that is being read is too short.
	writing bool
	invalid bool // A byte that was read has a value that no writer gives it.
}

func (c *cursor) head(kind byte, cluster *ids.ClusterID) {
	c.invalid = c.byte(kind) != kind
	c.byte(layoutVersion)
	number(c, cluster)
}

// byte writes b if the cursor is writing, and returns the byte that the message holds.
func (c *cursor) byte(b byte) byte {
	c.at++
	switch {
	case c.writing:
		c.data[c.at-1] = b
	case c.at <= len(c.data):
		b = c.data[c.at-1]
	}
	return b
}

func number[T ~uint64 | ~int64](c *cursor, field *T) {
	c.at += 8
	switch {
	case c.writing:
		binary.BigEndian.PutUint64(c.data[c.at-8:], uint64(*field))
	case c.at <= len(c.data):
		*field = T(binary.BigEndian.Uint64(c.data[c.at-8:]))
	}
}

func (c *cursor) position(field *ids.Position) {
	number(c, &field.Term)
	number(c, &field.Revision)
}

func (c *cursor) flags(fields ...*bool) {
	for _, field := range fields {
		var b byte
		if *field {
			b = 1
		}
		b = c.byte(b)
		if !c.writing {
			*field, c.invalid = b == 1, c.invalid || b > 1
		}
	}
}

var errMalformedLease = errors.New("malformed renewal or grant")

// check says what is wrong with a message that the cursor has read to its end.
func (c *cursor) check() error {
	switch {
	case len(c.data) > 1 && c.data[1] != layoutVersion:
		return fmt.Errorf("a renewal or grant has format version %d, and this build reads only version %d", c.data[1], layoutVersion)
	case c.invalid || c.at != len(c.data):
		return errMalformedLease
	}
	return nil
}
