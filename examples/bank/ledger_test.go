package main

import (
	"context"
	"testing"

	"github.com/ledgerline/tso"
)

// The bank is worth running only if a bad oracle would show in it.
func TestATimestampThatGoesBackMakesMoney(t *testing.T) {
	for name, c := range map[string]struct {
		start, commit tso.Timestamp
		want          int
	}{
		"a sound oracle":     {start: 101, commit: 102, want: 2 * openingBalance},
		"one that goes back": {start: 50, commit: 51, want: 2*openingBalance + 30},
	} {
		var from, to account
		const snapshot = 100
		sum := from.at(snapshot)

		answers := []tso.Timestamp{c.start, c.commit}
		now := func(context.Context) (ts tso.Timestamp, _ error) {
			ts, answers = answers[0], answers[1:]
			return ts, nil
		}
		if err := transfer(t.Context(), now, &from, &to, 30); err != nil {
			t.Fatal(err)
		}
		if sum += to.at(snapshot); sum != c.want {
			t.Errorf("with %s, an audit around a transfer found %d; want %d", name, sum, c.want)
		}
	}
}
