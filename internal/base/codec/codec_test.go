package codec

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

type record struct {
	Name  string         `cbor:"1,keyasint,omitempty"`
	Table map[uint64]int `cbor:"2,keyasint,omitempty"`
	Bytes []byte         `cbor:"3,keyasint,omitempty"`
	Mark  *struct{}      `cbor:"4,keyasint,omitempty"`
	Inner *record        `cbor:"5,keyasint,omitempty"`
}

// Commands and messages say what they are by which pointer is set, even to an empty value.
func TestWhatIsEncodedComesBackEmptyValuesIncluded(t *testing.T) {
	for _, want := range []record{{}, {Mark: &struct{}{}}, {Inner: &record{}}, {Name: "\xff", Bytes: []byte{1}}} {
		var got record
		data := Encode(want)
		err := Decode(data, &got)
		clear(data)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v came back as %+v, %v", want, got, err)
		}
	}
}

func TestMapOrderDoesNotShow(t *testing.T) {
	r := record{Table: map[uint64]int{}}
	for key := range uint64(100) {
		r.Table[key] = 1
	}
	if first, second := Encode(r), Encode(r); !bytes.Equal(first, second) {
		t.Fatal("equal values gave different bytes")
	}
}

func TestDamagedRecordIsRefused(t *testing.T) {
	good := Encode(record{Name: "group"})
	for name, data := range map[string][]byte{
		"empty":       nil,
		"cut short":   good[:len(good)-1],
		"with a tail": append(bytes.Clone(good), 0),
	} {
		if Decode(data, &record{}) == nil {
			t.Errorf("accepted a record that is %s", name)
		}
	}
}

func TestANewerRecordIsRefusedByName(t *testing.T) {
	if err := Decode([]byte{version + 1, 0}, new(int)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("version ", version+1)) {
		t.Errorf("Decode = %v; want it to name the version", err)
	}
}

func TestPartsAreJoinedAsEncodeWouldJoinThem(t *testing.T) {
	type record struct {
		Name  string `cbor:"1,keyasint"`
		Parts []Part `cbor:"2,keyasint"`
	}
	for _, count := range []int{0, 1, 23, 24, 255, 256, 70_000} {
		parts := make([]Part, count)
		for i := range parts {
			parts[i] = EncodePart(i)
		}
		if string(EncodeWithParts(record{"a", []Part{}}, parts)) != string(Encode(record{"a", parts})) {
			t.Errorf("%d parts are encoded differently", count)
		}
	}
}
