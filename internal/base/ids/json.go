package ids

import (
	"bytes"
	"fmt"
	"strconv"
)

// firstInexact is where JavaScript, jq and other readers that keep JSON's numbers as doubles begin to confuse neighbours.
// An ID is a number below it, and a decimal string from there on. Both forms are read, whatever the ID.
const firstInexact = 1 << 53

// AppendJSON appends what MarshalJSON returns.
func (id TenantID) AppendJSON(b []byte) []byte { return appendJSON(b, uint64(id)) }

// MarshalJSON writes the ID so that no reader rounds it.
func (id TenantID) MarshalJSON() ([]byte, error) { return appendJSON(nil, uint64(id)), nil }

// MarshalJSON writes the ID so that no reader rounds it.
func (id GroupID) MarshalJSON() ([]byte, error) { return appendJSON(nil, uint64(id)), nil }

// UnmarshalJSON reads a number or a decimal string.
func (id *TenantID) UnmarshalJSON(text []byte) error { return parseJSON(text, (*uint64)(id)) }

// UnmarshalJSON reads a number or a decimal string.
func (id *GroupID) UnmarshalJSON(text []byte) error { return parseJSON(text, (*uint64)(id)) }

func appendJSON(b []byte, id uint64) []byte {
	if id < firstInexact {
		return strconv.AppendUint(b, id, 10)
	}
	return append(strconv.AppendUint(append(b, '"'), id, 10), '"')
}

func parseJSON(text []byte, id *uint64) error {
	if string(text) == "null" { // As for any type of package json's own, it changes nothing.
		return nil
	}
	parsed, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	if err != nil {
		return fmt.Errorf("%.40s is no ID: an ID is a whole number below 2^64, or such a number in a string", text)
	}
	*id = parsed
	return nil
}
