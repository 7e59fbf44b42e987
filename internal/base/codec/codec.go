// Package codec encodes everything off the request path: log entries, snapshots
// and messages between processes. The format is a version byte and then CBOR.
// Checksums are added by the layers that touch a disk or a network.
package codec

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/ledgerline/tso/internal/base/assert"
)

const (
	version = 1

	// maxElements bounds any one list or map; the largest is a group's tenants.
	maxElements = 1 << 22
)

var (
	encoder      = assert.Must(cbor.CoreDetEncOptions().EncMode())
	decoder      = newDecoder(cbor.ExtraDecErrorNone)
	exactDecoder = newDecoder(cbor.ExtraDecErrorUnknownField)
)

func newDecoder(extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	return assert.Must(cbor.DecOptions{
		ExtraReturnErrors: extraErrors,
		MaxArrayElements:  maxElements,
		MaxMapPairs:       maxElements,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		UTF8:              cbor.UTF8DecodeInvalid, // Go strings may hold invalid UTF-8, and whatever is encoded must decode.
	}.DecMode())
}

// Encode returns v's bytes. Equal values give equal bytes.
func Encode(v any) []byte {
	return append([]byte{version}, assert.Must(encoder.Marshal(v))...)
}

// Part is a value that is already encoded. Encode copies it into any record that holds it.
type Part = cbor.RawMessage

// EncodePart returns v as a Part.
func EncodePart(v any) Part { return assert.Must(encoder.Marshal(v)) }

// Decode fills v from data, and keeps no reference to data. It skips the fields that v lacks.
func Decode(data []byte, v any) error { return decode(decoder, data, v) }

// DecodeExactly is like Decode, but fails if data has a field that v lacks.
func DecodeExactly(data []byte, v any) error { return decode(exactDecoder, data, v) }

func decode(decoder cbor.DecMode, data []byte, v any) error {
	if len(data) == 0 {
		return errors.New("empty record")
	}
	if data[0] != version {
		return fmt.Errorf("record has format version %d, and this build reads only version %d", data[0], version)
	}
	return decoder.Unmarshal(data[1:], v)
}
