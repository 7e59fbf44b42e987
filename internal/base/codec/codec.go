// Package codec encodes everything off the request path: log entries, snapshots
// and messages between processes. The format is a version byte and then CBOR.
// Checksums are added by the layers that touch a disk or a network.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/ledgerline/tso/internal/base/assert"
)

const (
	version = 1

	// maxElements bounds any one list or map; the largest is a group's tenants.
	maxElements = 1 << 22
)

var (
	encoder      = assert.Must(cbor.CoreDetEncOptions().UserBufferEncMode())
	decoder      = newDecoder(cbor.ExtraDecErrorNone, maxElements)
	exactDecoder = newDecoder(cbor.ExtraDecErrorUnknownField, maxElements)
)

func newDecoder(extraErrors cbor.ExtraDecErrorCond, elements int) cbor.DecMode {
	return assert.Must(cbor.DecOptions{
		ExtraReturnErrors: extraErrors,
		MaxArrayElements:  elements,
		MaxMapPairs:       elements,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		UTF8:              cbor.UTF8DecodeInvalid, // Go strings may hold invalid UTF-8, and whatever is encoded must decode.
	}.DecMode())
}

// Encode returns v's bytes. Equal values give equal bytes.
func Encode(v any) []byte {
	return append([]byte{version}, assert.Must(encoder.Marshal(v))...)
}

// EncodeLarge is Encode for a value of about some size. It makes one copy of the value, where Encode makes four.
func EncodeLarge(v any, size int) []byte {
	buffer := bytes.NewBuffer(append(Buffer(1+size), version))
	assert.NoError(encoder.MarshalToBuffer(v, buffer))
	return buffer.Bytes()
}

// Buffer returns an empty slice for about so many bytes, whose memory the kernel has already provided. Go cannot interrupt a copy, so
// a collection that begins during one stops the whole process until its end. Page faults are nine tenths of a long copy's time.
func Buffer(size int) []byte {
	const pageBytes = 4096
	buffer := make([]byte, size, size+size/4) // Room that is never written takes no memory.
	for at := 0; at < size; at += pageBytes {
		buffer[at] = 0
	}
	return buffer[:0]
}

// Part is a value that is already encoded. Encode copies it into any record that holds it.
type Part = cbor.RawMessage

// EncodePart returns v as a Part.
func EncodePart(v any) Part { return assert.Must(encoder.Marshal(v)) }

// EncodeWithParts is Encode for a record whose last field is a list of parts. That field of v must be empty, and not nil. Encode
// would parse each part again.
func EncodeWithParts(v any, parts []Part) []byte {
	const list = 0x80 // A list's head is its length, as a number, with these bits set.
	record, head := Encode(v), EncodePart(len(parts))
	assert.That(record[len(record)-1] == list, "a record does not end in an empty list")
	head[0] |= list
	return slices.Concat(append([]Part{record[:len(record)-1], head}, parts...)...)
}

// DecodePart is the inverse of EncodePart.
func DecodePart(part Part, v any) error { return decoder.Unmarshal(part, v) }

// Decode fills v from data, and keeps no reference to data. It skips the fields that v lacks.
func Decode(data []byte, v any) error { return decode(decoder, data, v) }

// DecodeExactly is like Decode, but fails if data has a field that v lacks.
func DecodeExactly(data []byte, v any) error { return decode(exactDecoder, data, v) }

// DecoderUpTo returns a function like Decode, which fails if any list or map in the data has over some number of elements.
func DecoderUpTo(elements int) func(data []byte, v any) error {
	limited := newDecoder(cbor.ExtraDecErrorNone, elements)
	return func(data []byte, v any) error { return decode(limited, data, v) }
}

// Size stands in for a field of any type. It decodes to the number of bytes in the field's encoding.
type Size int

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Size) UnmarshalCBOR(data []byte) error {
	*s += Size(len(data))
	return nil
}

func decode(decoder cbor.DecMode, data []byte, v any) error {
	if len(data) == 0 {
		return errors.New("empty record")
	}
	if data[0] != version {
		return fmt.Errorf("record has format version %d, and this build reads only version %d", data[0], version)
	}
	return decoder.Unmarshal(data[1:], v)
}
