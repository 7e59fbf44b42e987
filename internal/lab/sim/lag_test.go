package sim

import (
	"testing"
	"time"
)

func TestLagIsExcusedOnlyByMostServersAndAtLeastTwo(t *testing.T) {
	const slow, slower = -time.Second, -time.Minute
	for _, c := range []struct {
		name       string
		votes      []time.Duration
		electorate int
		want       time.Duration
	}{
		{"the only server", []time.Duration{slower}, 1, 0},
		{"two of two", []time.Duration{slower, slower}, 2, time.Minute},
		{"one of two, with the other dead", []time.Duration{slower}, 2, 0},
		{"two of four", []time.Duration{slower, slower}, 4, 0},
		{"two of three, by the nearer of them", []time.Duration{slow, slower}, 3, time.Second},
		{"three of three, by the middle one", []time.Duration{slower, slow, slower}, 3, time.Minute},
	} {
		if got := mostBehind(c.votes, c.electorate); got != c.want {
			t.Errorf("%s: a lag of %v is excused, want %v", c.name, got, c.want)
		}
	}
}
