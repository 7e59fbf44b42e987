// Package raftlog defines the format of a store member's Raft snapshot, log and vote. Package disk keeps that format
// in a file, and members send it to each other in a JoinReply. Start reading at Write and Image in image.go.
package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/tso/internal/base/codec"
)

// A file is a run of records, one for each Write. All numbers are big-endian.
//
//	magic (4) | version (4) | body size (8) | body checksum (4) | header checksum (4) | body
//
// Every version must keep this header: the header's checksum is what tells a newer format from a flipped bit.
// The body is the protobuf message in which Raft itself describes a write to storage.
const (
	magic = "tsoD"
	// Version is the format's version. The rules by which a log replays are named in the log itself: see package version.
	Version = 6

	VersionAt   = 4
	sizeAt      = 8
	bodySumAt   = 16
	headerSumAt = 20
	HeaderBytes = 24
)

var (
	// ErrDamaged means that the file has lost something that was synced, or holds a log that makes no sense.
	ErrDamaged = errors.New("damaged log")
	// ErrVersion means that the file is intact, but in a format that this release does not know.
	ErrVersion = errors.New("unknown log format")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Encode returns w's record, and its padding. A file is the record of a Write with a Snapshot, followed by those of later
// Writes. Only the last keeps its padding.
func Encode(w Write) []byte {
	body := &pb.Message{Snapshot: w.WithData().Snapshot, Entries: w.Entries}
	if state := w.HardState; state != nil {
		body.Term, body.Vote, body.Commit = new(state.GetTerm()), new(state.GetVote()), new(state.GetCommit())
	}
	record, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(codec.Buffer(HeaderBytes + len(body.Snapshot.GetData()))[:HeaderBytes], body)
	if err != nil {
		panic(fmt.Sprintf("raftlog: cannot encode a write: %v", err))
	}
	WriteHeader(record, Version)
	return append(record, make([]byte, w.Padding)...)
}

// EncodeApart returns the record of a Write with a Snapshot in two pieces, so as not to copy the snapshot's data. It leaves out
// the padding. Protobuf merges the two occurrences of the snapshot's field.
func EncodeApart(w Write) (head, data []byte) {
	w = w.WithData()
	data, w.Snapshot, w.Padding = w.Snapshot.Data, &pb.Snapshot{Metadata: w.Snapshot.Metadata}, 0
	dataHead := protowire.AppendVarint(protowire.AppendTag(nil, fieldOf(w.Snapshot, "data"), protowire.BytesType), uint64(len(data)))
	head = protowire.AppendTag(Encode(w), fieldOf(new(pb.Message), "snapshot"), protowire.BytesType)
	head = append(protowire.AppendVarint(head, uint64(len(dataHead)+len(data))), dataHead...)
	writeHeader(head, data, Version)
	return head, data
}

func fieldOf(m proto.Message, name protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// WriteHeader fills in the header of a record whose body is in place.
func WriteHeader(record []byte, version uint32) { writeHeader(record, nil, version) }

func writeHeader(record, restOfBody []byte, version uint32) {
	body := record[HeaderBytes:]
	copy(record, magic)
	binary.BigEndian.PutUint32(record[VersionAt:], version)
	binary.BigEndian.PutUint64(record[sizeAt:], uint64(len(body)+len(restOfBody)))
	binary.BigEndian.PutUint32(record[bodySumAt:], crc32.Update(crc32.Checksum(body, castagnoli), castagnoli, restOfBody))
	binary.BigEndian.PutUint32(record[headerSumAt:], crc32.Checksum(record[:headerSumAt], castagnoli))
}

// Decode replays a file's records. It returns the image that they add up to, and the number of valid bytes. Any bytes
// after those are padding, or a torn write that a crash left. Any error wraps ErrDamaged or ErrVersion.
//
// Damage to the last record alone cannot be told from a torn write, and yields the image from before that record.
func Decode(file []byte) (image Image, valid int, err error) {
	if len(file) == 0 {
		return Image{}, 0, nil
	}
	var sum Write
	for valid < len(file) {
		w, size, err := decodeRecord(file[valid:])
		// Only the last record can be torn, because each is synced before the next is begun. The first record is never
		// torn, because it is written to a new file that is then renamed.
		if errors.Is(err, errBroken) && valid > 0 && !holdsHeader(file[valid+size:]) {
			break
		}
		if err == nil && w.Snapshot == nil && w.HardState != nil && w.HardState.GetTerm() < sum.HardState.GetTerm() {
			err = fmt.Errorf("%w: the member's term falls from %d to %d", ErrDamaged, sum.HardState.GetTerm(), w.HardState.GetTerm())
		}
		if err != nil {
			return Image{}, 0, fmt.Errorf("at byte %d: %w", valid, err)
		}
		sum.absorb(w)
		valid += size
	}
	image, err = imageOf(sum)
	if err != nil {
		return Image{}, 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return image, valid, nil
}

// errBroken is damage of the kind that a write cut short by a crash also leaves.
var errBroken = fmt.Errorf("%w: a record is incomplete or fails its checksum", ErrDamaged)

// decodeRecord reads the record at the start of data. If the record is broken, size is the number of bytes that are
// known to belong to it.
func decodeRecord(data []byte) (w Write, size int, err error) {
	if !startsWithHeader(data) {
		return Write{}, 0, errBroken
	}
	if found := binary.BigEndian.Uint32(data[VersionAt:]); found != Version {
		return Write{}, 0, fmt.Errorf("%w: version %d, but this release reads version %d", ErrVersion, found, Version)
	}
	bodyBytes := binary.BigEndian.Uint64(data[sizeAt:])
	if bodyBytes > uint64(len(data)-HeaderBytes) {
		return Write{}, len(data), errBroken
	}
	size = HeaderBytes + int(bodyBytes)
	if crc32.Checksum(data[HeaderBytes:size], castagnoli) != binary.BigEndian.Uint32(data[bodySumAt:]) {
		return Write{}, size, errBroken
	}
	var body pb.Message
	if err := proto.Unmarshal(data[HeaderBytes:size], &body); err != nil {
		return Write{}, size, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	w = Write{Snapshot: body.Snapshot, Entries: body.Entries}
	if body.Term != nil {
		w.HardState = &pb.HardState{Term: body.Term, Vote: body.Vote, Commit: body.Commit}
	}
	return w, size, nil
}

func startsWithHeader(data []byte) bool {
	return len(data) >= HeaderBytes && bytes.HasPrefix(data, []byte(magic)) &&
		crc32.Checksum(data[:headerSumAt], castagnoli) == binary.BigEndian.Uint32(data[headerSumAt:])
}

// holdsHeader reports whether a record begins anywhere in data.
func holdsHeader(data []byte) bool {
	for {
		at := bytes.Index(data, []byte(magic))
		if at < 0 || startsWithHeader(data[at:]) {
			return at >= 0
		}
		data = data[at+1:]
	}
}
