package ids

import (
	"encoding/json"
	"math"
	"testing"
)

func TestAnIDIsANumberInJSONOnlyWhileADoubleTellsItFromItsNeighbours(t *testing.T) {
	type pair struct {
		T TenantID
		G GroupID
	}
	for id, form := range map[uint64]string{
		1: `1`, 1<<53 - 1: `9007199254740991`, 1 << 53: `"9007199254740992"`, math.MaxUint64: `"18446744073709551615"`,
	} {
		written, read := pair{TenantID(id), GroupID(id)}, pair{}
		text, err := json.Marshal(written)
		if want := `{"T":` + form + `,"G":` + form + `}`; err != nil || string(text) != want {
			t.Errorf("got %s, %v; want %s", text, err, want)
		}
		if err := json.Unmarshal(text, &read); err != nil || read != written {
			t.Errorf("%s was read as %v, %v", text, read, err)
		}
	}
}

func TestEitherFormOfAnIDIsReadAndNothingElse(t *testing.T) {
	for text, want := range map[string]TenantID{
		`"7"`: 7, `9007199254740993`: 1<<53 + 1,
		`6.146995432198734e18`: 0, `-1`: 0, `""`: 0, `"0x7"`: 0, `18446744073709551616`: 0, `[7]`: 0,
	} {
		var got TenantID
		if err := json.Unmarshal([]byte(text), &got); got != want || (err == nil) != (want != 0) {
			t.Errorf("%s was read as %d, %v; want %d", text, got, err, want)
		}
	}
}
