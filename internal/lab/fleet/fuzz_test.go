package fleet

import (
	"bytes"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
)

func FuzzReport(f *testing.F) {
	f.Add(new(Report).Encode())
	f.Add(codec.Encode(new(Report)))
	f.Fuzz(func(_ *testing.T, data []byte) {
		decodeReport(bytes.NewReader(data))
		if r := new(Report); codec.Decode(data, r) == nil { // Behind the compression, which a fuzzer cannot guess.
			_, _ = r.String(), r.Verdict()
		}
	})
}
