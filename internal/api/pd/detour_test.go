package pd

import (
	"testing"
	"time"
)

func TestOnlyPollsAreHeldAndOnlyAClientThatHasTurnedGetsADetour(t *testing.T) {
	// Each call is "-" if it is answered at once, "h" if it is held, "r" if a later call releases it, and "d" on a detour.
	for name, c := range map[string]struct {
		starting bool
		atMS     []int64
		want     string
	}{
		"a client that is served":         {true, []int64{0, 5, 10, 3010, 6010, 9100}, "---hhh"},
		"a run of lookups between polls":  {true, []int64{0, 3000, 4000, 6000, 7000, 9000, 10_000}, "-h-h-h-"},
		"a lookup just before a poll":     {true, []int64{0, 3000, 5800, 6000, 9000}, "-hr-h"},
		"a client from another member":    {false, []int64{0, 1000, 3500, 4000, 7000}, "ddd-h"},
		"a client that returns to us":     {true, []int64{0, 3000, 60_000, 64_000}, "-hd-"},
		"a constructor that has to retry": {true, []int64{0, 1000, 2000, 3000, 4000}, "-----"},
	} {
		var p polls
		holds, got := map[int]<-chan struct{}{}, make([]byte, len(c.atMS))
		for i, at := range c.atMS {
			hold, detour := p.note(t.Context(), time.UnixMilli(at), c.starting && i == 0)
			switch {
			case hold != nil:
				holds[i], got[i] = hold, 'h'
			case detour:
				got[i] = 'd'
			default:
				got[i] = '-'
			}
		}
		for i, hold := range holds {
			select {
			case <-hold:
				got[i] = 'r'
			default:
			}
		}
		if string(got) != c.want {
			t.Errorf("%s: the calls were treated as %s; want %s", name, got, c.want)
		}
	}
}
