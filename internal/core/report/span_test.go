package report

import (
	"strings"
	"testing"
	"time"
)

var spanNow = time.Date(2027, 1, 10, 9, 30, 0, 0, time.UTC)

func TestTimesAreReadAsPeopleTypeThem(t *testing.T) {
	for want, spellings := range map[string][]string{
		"2027-01-10 09:20:00": {"10m", " 10 min ", "10 minutes ago", "-10m", "600s", "9:20", "09:20:00", "today 9:20", "9:20am", "10:20+01:00"},
		"2027-01-08 09:30:00": {"2d", "2 days", "48h", "1d24h", "1d 23h 60m"},
		"2027-01-10 08:00:00": {"1.5h", "1h30m", "8am"},
		"2027-01-09 00:00:00": {"yesterday", "2027-01-09"},
		"2027-01-09 14:02:00": {
			"14:02", "2:02 PM", "14:02Z", "14:02 utc", "yesterday 14:02", "2027-01-09 14:02", "2027-01-09  14:02:00", "2027-01-09T14:02:00Z",
			"2027-01-09t14:02:00.000z", "2027-01-09T06:02:00-08:00", "2027-01-09 15:02:00 +0100", "23:02+09:00",
		},
	} {
		for _, typed := range spellings {
			if s, err := ParseSpan(typed, "", spanNow); err != nil || s.Since.Format(time.DateTime) != want || !s.Until.IsZero() {
				t.Errorf("%q is%v, %v; want since %s", typed, s, err, want)
			}
		}
	}
}

func TestASpanTakesInAllOfItsLastUnit(t *testing.T) {
	for typed, want := range map[[2]string]string{
		{"14:02", "14:02"}:            " since 2027-01-09 14:02:00 before 2027-01-09 14:03:00 UTC",
		{"9:00", "10:00"}:             " since 2027-01-10 09:00:00 before 2027-01-10 10:01:00 UTC",
		{"23:50", "0:10"}:             " since 2027-01-09 23:50:00 before 2027-01-10 00:11:00 UTC",
		{"2027-01-07 14:00", "14:05"}: " since 2027-01-07 14:00:00 before 2027-01-07 14:06:00 UTC",
		{"", "yesterday"}:             " before 2027-01-10 00:00:00 UTC",
		{"2h", "1h"}:                  " since 2027-01-10 07:30:00 before 2027-01-10 08:30:00 UTC",
		{"", ""}:                      "",
	} {
		if s, err := ParseSpan(typed[0], typed[1], spanNow); err != nil || s.String() != want {
			t.Errorf("%q is%v, %v; want%s", typed, s, err, want)
		}
	}
}

func TestWhatIsNoSpanGetsItsCause(t *testing.T) {
	for typed, want := range map[[2]string]string{
		{"10", ""}:         `since: "10" needs a unit`,
		{"", "25:00"}:      `until: "25:00" has a month, day, hour`,
		{"2026-02-30", ""}: "out of range",
		{"14:02 CET", ""}:  "write its offset",
		{"10 parsecs", ""}: "write an age such as",
		{"01/09/2027", ""}: "write an age such as",
		{"2027-01-11", ""}: "in the future",
		{"1h", "2h"}:       "is not after since",
	} {
		if s, err := ParseSpan(typed[0], typed[1], spanNow); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q is%v, %v; want an error with %q", typed, s, err, want)
		}
	}
}

func TestASpanHasTheSlowdownsThatReachIntoIt(t *testing.T) {
	at := func(minutes time.Duration) time.Time { return spanNow.Add(minutes * time.Minute) }
	got := Span{at(0), at(5)}.Of([]Event{
		{What: "later", Time: at(5)}, {What: "a", Time: at(4), Until: at(9)}, {What: "b", Time: at(0)},
		{What: "earlier", Time: at(-1)}, {What: "c", Time: at(-60), Until: at(60)}, {What: "over", Time: at(-70), Until: at(-1)},
	})
	if names := strings.Join(List(got, func(e Event) string { return e.What }), " "); names != "a b c" {
		t.Errorf("the span has %s", names)
	}
}
