package msg

import (
	"encoding/binary"
	"fmt"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
)

// Renewals and grants are most of the messages between processes, so they have a fixed format that needs no allocation:
//
//	kind (1) | version (1) | cluster (8) | the fields of the Renew or the Grant, in order and big-endian
//
// The transport adds a checksum, and under TLS authenticates the sender.
const (
	kindRenew = 0x81 // No version of package codec, which begins every other message, is this high.
	kindGrant = 0x82

	layoutVersion = 1
	clusterAt     = 2
	fieldsAt      = 10
)

// IsRenew reports whether an encoded message claims to be a Renew.
func IsRenew(data []byte) bool { return len(data) > 0 && data[0] == kindRenew }

// IsGrant reports whether an encoded message claims to be a Grant.
func IsGrant(data []byte) bool { return len(data) > 0 && data[0] == kindGrant }

// AppendLease appends the encoding of a message that is AboutLease.
func (m *Message) AppendLease(to []byte) []byte {
	kind, fields := byte(kindGrant), any(m.Grant)
	if m.Renew != nil {
		kind, fields = kindRenew, m.Renew
	}
	to = binary.BigEndian.AppendUint64(append(to, kind, layoutVersion), uint64(m.Cluster))
	return assert.Must(binary.Append(to, binary.BigEndian, fields))
}

// Decode fills r from an encoded message that IsRenew, and returns the message's cluster.
func (r *Renew) Decode(data []byte) (ids.ClusterID, error) { return decodeLease(data, r) }

// Decode fills g from an encoded message that IsGrant, and returns the message's cluster.
func (g *Grant) Decode(data []byte) (ids.ClusterID, error) { return decodeLease(data, g) }

func decodeLease(data []byte, fields any) (ids.ClusterID, error) {
	if len(data) > 1 && data[1] != layoutVersion {
		return 0, fmt.Errorf("a renewal or grant has format version %d, and this build reads only version %d", data[1], layoutVersion)
	}
	if len(data) != fieldsAt+binary.Size(fields) {
		return 0, fmt.Errorf("a renewal or grant of %d bytes is malformed", len(data))
	}
	_, err := binary.Decode(data[fieldsAt:], binary.BigEndian, fields)
	return ids.ClusterID(binary.BigEndian.Uint64(data[clusterAt:])), err
}
