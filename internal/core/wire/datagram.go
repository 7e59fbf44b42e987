package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// A request and its reply are one datagram each. docs/protocol.md is the specification.
const (
	kindRequest = 0xF6
	kindReply   = 0xF7
	version     = 1

	requestBytes  = 56
	replyBytes    = 50
	routeBytes    = 24
	heldBytes     = 4
	checksumBytes = 4

	// No reply is larger than its request, or a forged sender could turn us on a victim.
	// So requests are padded: with room for a route of IPv4 addresses, or for any route.
	UsualPadding = 160
	FullPadding  = replyBytes + routeBytes + ids.GroupSize*(1+ids.MaxNameBytes) + heldBytes + checksumBytes
)

const (
	flagLeased = 1 << iota
	flagPatient
	flagQuiet
	flagThrottled
)

const (
	flagRelayed = 1 << iota
	flagCramped
)

var (
	errNotOurs  = errors.New("not a datagram of this protocol")
	errChecksum = errors.New("wrong checksum")
	errRoute    = errors.New("malformed route")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
	zeros      [FullPadding]byte
)

// Datagram writes the request, padded to a size of at most FullPadding, in buffer.
func (r *Request) Datagram(buffer []byte, size int) []byte {
	flags := flagIf(r.Leased, flagLeased) | flagIf(r.Patient, flagPatient) | flagIf(r.Quiet, flagQuiet) | flagIf(r.Throttled, flagThrottled)
	b := be.AppendUint32(append(buffer[:0], kindRequest, version, flags, 0), r.Count)
	b = appendWords(b, uint64(r.ID), uint64(r.Cluster), uint64(r.Tenant), uint64(r.Group), r.Seen.Term, uint64(r.Seen.Revision))
	return finish(append(b, zeros[:max(size-requestBytes-checksumBytes, 0)]...))
}

// Parse is the inverse of Datagram.
func (r *Request) Parse(datagram []byte) error {
	b, err := open(datagram, kindRequest, requestBytes)
	if err != nil {
		return err
	}
	*r = Request{
		Leased: b[2]&flagLeased != 0, Patient: b[2]&flagPatient != 0, Quiet: b[2]&flagQuiet != 0, Throttled: b[2]&flagThrottled != 0,
		Count:   be.Uint32(b[4:]),
		ID:      RequestID(be.Uint64(b[8:])),
		Cluster: ids.ClusterID(be.Uint64(b[16:])),
		Tenant:  ids.TenantID(be.Uint64(b[24:])),
		Group:   ids.GroupID(be.Uint64(b[32:])),
		Seen:    positionAt(b[40:]),
	}
	return nil
}

// Datagram writes the reply in buffer. It leaves out a route that would take it beyond limit, and says so.
func (r *Reply) Datagram(buffer []byte, limit int) []byte {
	members, size := r.Route.Members, replyBytes+routeBytes+checksumBytes
	held := uint32(r.Parked / time.Microsecond)
	if held != 0 {
		size += heldBytes
	}
	for _, member := range members {
		size += 1 + len(member)
	}
	cramped := len(members) > 0 && size > limit
	if cramped {
		members = nil
	}
	flags := flagIf(r.Relayed, flagRelayed) | flagIf(cramped, flagCramped)
	b := be.AppendUint32(append(buffer[:0], kindReply, version, flags, byte(r.Verdict)), uint32(r.Tolerance/time.Microsecond))
	b = appendWords(b, uint64(r.ID), uint64(r.Cluster), uint64(r.First), uint64(r.Incarnation), uint64(r.Clock))
	b = append(b, byte(r.Reason), byte(len(members)))
	if len(members) > 0 {
		b = appendWords(b, uint64(r.Route.Group), r.Route.Seen.Term, uint64(r.Route.Seen.Revision))
	}
	for _, member := range members {
		b = append(append(b, byte(len(member))), member...)
	}
	if held != 0 {
		b = be.AppendUint32(b, held)
	}
	return finish(b)
}

// Parse is the inverse of Datagram. Cramped means that the request had no room for a route.
func (r *Reply) Parse(datagram []byte) (cramped bool, err error) {
	b, err := open(datagram, kindReply, replyBytes)
	if err != nil {
		return false, err
	}
	*r = Reply{
		Relayed:     b[2]&flagRelayed != 0,
		Verdict:     Verdict(b[3]),
		Tolerance:   time.Duration(be.Uint32(b[4:])) * time.Microsecond,
		ID:          RequestID(be.Uint64(b[8:])),
		Cluster:     ids.ClusterID(be.Uint64(b[16:])),
		First:       stamp.Timestamp(be.Uint64(b[24:])),
		Incarnation: ids.Incarnation(be.Uint64(b[32:])),
		Clock:       clock.Instant(be.Uint64(b[40:])),
		Reason:      Reason(b[48]),
	}
	rest := b[replyBytes:]
	if members := int(b[49]); members > 0 {
		rest, err = r.Route.parse(rest, members)
	}
	if len(rest) >= heldBytes {
		r.Parked = time.Duration(be.Uint32(rest)) * time.Microsecond
	}
	return b[2]&flagCramped != 0, err
}

func (r *Route) parse(b []byte, members int) (rest []byte, _ error) {
	if len(b) < routeBytes || members > ids.GroupSize {
		return nil, errRoute
	}
	*r = Route{Group: ids.GroupID(be.Uint64(b)), Seen: positionAt(b[8:]), Members: make([]ids.Address, members)}
	b = b[routeBytes:]
	for i := range r.Members {
		if len(b) == 0 || len(b) <= int(b[0]) {
			return nil, errRoute
		}
		end := 1 + int(b[0])
		r.Members[i], b = ids.Address(b[1:end]), b[end:]
	}
	return b, nil
}

func finish(b []byte) []byte { return be.AppendUint32(b, crc32.Checksum(b, castagnoli)) }

// open checks a datagram, and returns it without its checksum.
func open(datagram []byte, kind byte, least int) ([]byte, error) {
	end := len(datagram) - checksumBytes
	switch {
	case end < least || datagram[0] != kind:
		return nil, errNotOurs
	case crc32.Checksum(datagram[:end], castagnoli) != be.Uint32(datagram[end:]):
		return nil, errChecksum
	case datagram[1] != version:
		return nil, fmt.Errorf("protocol version %d, but this release speaks version %d", datagram[1], version)
	}
	return datagram[:end], nil
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func appendWords(b []byte, words ...uint64) []byte {
	for _, word := range words {
		b = be.AppendUint64(b, word)
	}
	return b
}

func positionAt(b []byte) ids.Position {
	return ids.Position{Term: be.Uint64(b), Revision: ids.Revision(be.Uint64(b[8:]))}
}
