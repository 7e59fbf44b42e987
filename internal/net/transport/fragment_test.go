package transport

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func fragment(from string, serial uint64, index, count byte, data string) Arrival {
	return Arrival{From: from, Serial: serial, Payload: append([]byte{index, count}, data...)}
}

func TestFragmentsJoinOnlyWithThoseOfTheirOwnMessage(t *testing.T) {
	var f fragments
	var got []string
	for _, a := range []Arrival{
		fragment("a", 1, 0, 2, "lost "), // Its second half never comes.
		fragment("a", 2, 1, 2, "half"),
		fragment("b", 2, 0, 2, "other "),
		fragment("a", 2, 1, 2, "half"),
		fragment("a", 2, 0, 2, "first "),
		fragment("a", 3, 0, 1, "whole"),
		fragment("b", 2, 2, 3, "of another count"),
	} {
		whole, err := f.appendWhole(nil, a)
		must(t, err)
		for _, a := range whole {
			got = append(got, a.From+": "+string(a.Payload))
		}
	}
	if want := []string{"a: first half", "a: whole"}; !slices.Equal(got, want) {
		t.Errorf("got %q; want %q", got, want)
	}
}

func TestFragmentsOfSeveralMessagesMayBeInterleaved(t *testing.T) {
	var f fragments
	var whole []Arrival
	for index := range byte(2) {
		for serial := range uint64(maxInterleaved) {
			var err error
			whole, err = f.appendWhole(whole, fragment("a", serial, index, 2, "x"))
			must(t, err)
		}
	}
	if len(whole) != maxInterleaved || len(f.byPeer) != 0 {
		t.Errorf("%d messages arrived, and the fragments of %d peers are kept", len(whole), len(f.byPeer))
	}
}

func TestFragmentsThatFitNoMessageAreRefusedAndFewAreKept(t *testing.T) {
	var f fragments
	for _, a := range []Arrival{{}, fragment("a", 1, 0, 1, ""), fragment("a", 1, 2, 2, "x"), fragment("a", 1, 0, maxFragments+1, "x")} {
		if _, err := f.appendWhole(nil, a); !errors.Is(err, errMalformed) {
			t.Errorf("the fragment %v got %v", a.Payload, err)
		}
	}
	for i := range 10 * maxIncomplete {
		_, err := f.appendWhole(nil, fragment(strconv.Itoa(i), 1, 0, 2, "x"))
		must(t, err)
	}
	if len(f.byPeer) > maxIncomplete {
		t.Errorf("%d incomplete messages are kept", len(f.byPeer))
	}
}

func TestLargestMessageArrivesInFragmentsUnderTLS(t *testing.T) {
	_, server, member := acquainted(t)
	payload := strings.Repeat("0123456789", maxFragmentedBytes)[:maxFragmentedBytes]
	server.postFragments(member.Address(), []byte(payload))
	member.expect(t, server, payload)
}
