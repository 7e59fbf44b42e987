package stamp

import (
	"testing"
	"time"
)

func TestLayoutIsMillisecondsThenACounter(t *testing.T) {
	moment := time.UnixMilli(1_800_000_000_123)
	ts := At(moment.Add(999*time.Microsecond)) + 5
	if ts != 1_800_000_000_123<<18+5 || !ts.Time().Equal(moment) || ts.Counter() != 5 {
		t.Fatalf("%d is %v and %d; want %v and 5", ts, ts.Time(), ts.Counter(), moment)
	}
}

func TestNothingWrapsBelowZero(t *testing.T) {
	if At(time.Unix(-1, 0)) != 0 || Span(-time.Second) != 0 || Second.Past(2*Second) != 0 {
		t.Fatal("a negative distance became a timestamp far ahead")
	}
	if Span(time.Second) != Second || (3*Second).Past(Second) != 2*Second {
		t.Fatal("a positive distance is wrong")
	}
}
