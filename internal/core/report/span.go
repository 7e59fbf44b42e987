package report

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/address"
)

// Span is a stretch of time. An end that is zero is open.
type Span struct{ Since, Until time.Time }

// ParseSpan reads the ends of a span as people type them. Either may be empty. A time without a zone is in UTC, as all that tso
// prints is. Until takes in the whole of the day, minute or second that it names, so that 14:02 to 14:02 is a minute.
func ParseSpan(since, until string, now time.Time) (s Span, err error) {
	now = now.UTC()
	s.Since, _, err = parseTime(since, now, now)
	if err != nil {
		return Span{}, fmt.Errorf("since: %w", err)
	}
	if s.Since.After(now) {
		return Span{}, fmt.Errorf("since: %s UTC is in the future; it is now %s UTC", s.Since.Format(time.DateTime), now.Format(time.DateTime))
	}
	latest := now
	if !s.Since.IsZero() { // The first such time of day from then on.
		latest = s.Since.Truncate(time.Minute).Add(day - time.Nanosecond)
	}
	end, unit, err := parseTime(until, now, latest)
	if err != nil {
		return Span{}, fmt.Errorf("until: %w", err)
	}
	s.Until = end.Add(unit)
	if !s.Until.IsZero() && !s.Until.After(s.Since) {
		return Span{}, fmt.Errorf("until (%s UTC) is not after since (%s UTC)", end.Format(time.DateTime), s.Since.Format(time.DateTime))
	}
	return s, nil
}

const day = 24 * time.Hour

// The forms of a date, of a time of day, and of a zone. A time has one of each, of which some may be empty.
var (
	clockForms = []struct {
		layout string
		unit   time.Duration
	}{{"15:04:05", time.Second}, {"15:04", time.Minute}, {"3:04PM", time.Minute}, {"3:04 PM", time.Minute}, {"3PM", time.Hour}, {"3 PM", time.Hour}}
	dateForms = []string{"", "2006-01-02T", "2006-01-02 "}
	zoneForms = []string{"", "Z07:00", " Z07:00", "Z0700", " Z0700", "Z07", " Z07", " UTC"}
)

// parseTime reads a time, and returns the length of the last unit that it gives. A time of day is the last one up to latest.
func parseTime(typed string, now, latest time.Time) (_ time.Time, unit time.Duration, _ error) {
	text := strings.ToUpper(strings.Join(strings.Fields(address.Trim(typed)), " "))
	text = strings.NewReplacer("TODAY", now.Format(time.DateOnly), "YESTERDAY", now.Add(-day).Format(time.DateOnly)).Replace(text)
	switch ago, isAge := parseAge(text); {
	case text == "":
		return time.Time{}, 0, nil
	case text == "NOW":
		return now, 0, nil
	case isAge:
		return now.Add(-ago), 0, nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date, day, nil
	}
	for _, date := range dateForms {
		for _, clock := range clockForms {
			for _, zone := range zoneForms {
				at, err := time.Parse(date+clock.layout+zone, text)
				switch {
				case err == nil && date == "":
					return lastTimeOfDay(at, latest), clock.unit, nil
				case err == nil:
					return at.UTC(), clock.unit, nil
				}
			}
		}
	}
	return time.Time{}, 0, fmt.Errorf("%q %s", typed, whyNoTime(text))
}

var (
	wellShaped = regexp.MustCompile(`^(\d{4}-\d\d-\d\d|(\d{4}-\d\d-\d\d[T ])?\d\d?:\d\d(:\d\d)?(Z|[+-]\d\d:\d\d)?)$`)
	namedZone  = regexp.MustCompile(`:\d\d ?[A-Z]{3,5}$`)
)

func whyNoTime(text string) string {
	switch {
	case strings.Trim(text, "-.0123456789") == "" && !strings.Contains(text[1:], "-"):
		return "needs a unit: s, m, h, d or w"
	case wellShaped.MatchString(text):
		return "has a month, day, hour, minute or second that is out of range"
	case namedZone.MatchString(text):
		return "names a zone, and such names are ambiguous; write its offset, as in 14:02+01:00"
	}
	return "is no time; write an age such as 10m or 2d, a time in UTC such as 14:02 or yesterday 14:02, or one such as 2027-01-09T14:02:00+01:00"
}

func lastTimeOfDay(clock, latest time.Time) time.Time {
	at := latest.Truncate(day).Add(clock.Sub(clock.Truncate(day)))
	if at.After(latest) {
		return at.Add(-day)
	}
	return at
}

var (
	ageTerm  = regexp.MustCompile(`(\d+(?:\.\d+)?) ?([A-Z]+) ?`)
	ageUnits = map[string]time.Duration{
		"S": time.Second, "SEC": time.Second, "SECOND": time.Second, "M": time.Minute, "MIN": time.Minute, "MINUTE": time.Minute,
		"H": time.Hour, "HR": time.Hour, "HOUR": time.Hour, "D": day, "DAY": day, "W": 7 * day, "WEEK": 7 * day, "MS": time.Millisecond,
	}
)

// parseAge reads "10M", "1D12H", "-5M" or "2 HOURS AGO". It takes days, which time.ParseDuration does not.
func parseAge(text string) (_ time.Duration, isAge bool) {
	const longest = 100 * 365 * day
	text = strings.TrimSuffix(strings.TrimPrefix(text, "-"), " AGO")
	var age float64
	for _, term := range ageTerm.FindAllStringSubmatch(text, -1) {
		unit := cmp.Or(ageUnits[term[2]], ageUnits[strings.TrimSuffix(term[2], "S")])
		count, err := strconv.ParseFloat(term[1], 64)
		if unit == 0 || err != nil {
			return 0, false
		}
		age += count * float64(unit)
	}
	return time.Duration(min(age, float64(longest))), text != "" && ageTerm.ReplaceAllString(text, "") == ""
}

// Of returns the events that lie in the span, in whole or in part.
func (s Span) Of(events []Event) []Event {
	return where(events, func(e Event) bool {
		return (!e.Time.Before(s.Since) || !e.Until.Before(s.Since)) && (s.Until.IsZero() || e.Time.Before(s.Until))
	})
}

// String words the span for the end of a sentence. It is empty if both ends are open.
func (s Span) String() (words string) {
	if !s.Since.IsZero() {
		words += " since " + s.Since.Format(time.DateTime)
	}
	if !s.Until.IsZero() {
		words += " before " + s.Until.Format(time.DateTime)
	}
	if words != "" {
		words += " UTC"
	}
	return words
}
