package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"
)

// The compact format is the magic string, a version byte, and blocks:
//
//	length uint32 | payload | checksum uint32     (little-endian)
//
// A payload is calls, eight varints each, most of them differences from the
// call before. The checksum is the CRC-32C of all lengths and payloads so far,
// so a lost or reordered block shows too. An empty block ends the file, so a
// history that was cut short is never mistaken for a clean one.
const (
	magic   = "TSOHIST"
	version = 1

	fieldsPerCall = 8
	callsPerBlock = 4096
	maxBlockBytes = callsPerBlock * fieldsPerCall * binary.MaxVarintLen64
)

// ErrDamaged means that a compact history is not as it was written.
var ErrDamaged = errors.New("history is damaged or cut short")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WriteFile saves calls at path, in the compact format.
func WriteFile(path string, calls []Call) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(Write(file, calls), file.Close())
}

// ReadFile loads the history at path, in either format.
func ReadFile(path string) ([]Call, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	calls, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return calls, nil
}

// Write encodes calls in the compact format.
func Write(w io.Writer, calls []Call) error {
	out := bufio.NewWriter(w) // Keeps the first error for Flush.
	out.WriteString(magic)
	out.WriteByte(version)
	var block []byte
	var sum uint32
	writeBlock := func(calls []Call) {
		block = appendCalls(append(block[:0], 0, 0, 0, 0), calls)
		binary.LittleEndian.PutUint32(block, uint32(len(block)-4))
		sum = crc32.Update(sum, castagnoli, block)
		out.Write(binary.LittleEndian.AppendUint32(block, sum))
	}
	for chunk := range slices.Chunk(calls, callsPerBlock) {
		writeBlock(chunk)
	}
	writeBlock(nil)
	return out.Flush()
}

// Read decodes a history in the compact format, or else as JSON lines.
func Read(r io.Reader) ([]Call, error) {
	in := bufio.NewReader(r)
	header, _ := in.Peek(len(magic) + 1) // A failed read fails again below.
	if len(header) <= len(magic) || string(header[:len(magic)]) != magic {
		return readLines(in)
	}
	if found := header[len(magic)]; found != version {
		return nil, fmt.Errorf("history has format version %d, and this program reads version %d", found, version)
	}
	in.Discard(len(header))
	return readBlocks(in)
}

func readBlocks(in *bufio.Reader) (calls []Call, err error) {
	buffer := make([]byte, maxBlockBytes+4)
	var sum uint32
	for {
		if _, err := io.ReadFull(in, buffer[:4]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		length := binary.LittleEndian.Uint32(buffer)
		if length > maxBlockBytes {
			return nil, fmt.Errorf("%w: a block of %d bytes", ErrDamaged, length)
		}
		sum = crc32.Update(sum, castagnoli, buffer[:4])
		if _, err := io.ReadFull(in, buffer[:length+4]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		sum = crc32.Update(sum, castagnoli, buffer[:length])
		if sum != binary.LittleEndian.Uint32(buffer[length:]) {
			return nil, fmt.Errorf("%w: wrong checksum after %d calls", ErrDamaged, len(calls))
		}
		if length == 0 {
			break
		}
		calls, err = decodeCalls(calls, buffer[:length])
		if err != nil {
			return nil, err
		}
	}
	if _, err := in.Peek(1); err != io.EOF {
		return nil, fmt.Errorf("%w: it goes on after its end", ErrDamaged)
	}
	return calls, nil
}

// appendCalls encodes one payload. Differences may wrap around; decoding wraps back.
func appendCalls(payload []byte, calls []Call) []byte {
	var previous Call
	for _, c := range calls {
		for _, field := range [fieldsPerCall]int64{
			int64(c.Outcome), int64(c.Client), int64(c.Tenant), int64(c.Count), int64(c.First - previous.First),
			int64(c.Due - previous.Due), int64(c.Sent - c.Due), int64(c.Received - c.Sent),
		} {
			payload = binary.AppendVarint(payload, field)
		}
		previous = c
	}
	return payload
}

func decodeCalls(calls []Call, payload []byte) ([]Call, error) {
	var c Call
	for len(payload) > 0 {
		var field [fieldsPerCall]int64
		for i := range field {
			value, size := binary.Varint(payload)
			if size <= 0 {
				return nil, fmt.Errorf("%w: call %d is incomplete", ErrDamaged, len(calls)+1)
			}
			field[i], payload = value, payload[size:]
		}
		c.Outcome, c.Client, c.Tenant, c.Count = Outcome(field[0]), uint32(field[1]), uint64(field[2]), uint32(field[3])
		c.First += uint64(field[4])
		c.Due += time.Duration(field[5])
		c.Sent = c.Due + time.Duration(field[6])
		c.Received = c.Sent + time.Duration(field[7])
		if !c.Outcome.valid() {
			return nil, fmt.Errorf("%w: call %d has %v", ErrDamaged, len(calls)+1, c.Outcome)
		}
		calls = append(calls, c)
	}
	return calls, nil
}
