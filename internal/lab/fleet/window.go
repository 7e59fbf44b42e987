package fleet

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Window is a named part of a run. A request belongs to it if it fell due in it.
type Window struct {
	Name     string
	From, To int // Seconds since the start; To is not included.
}

// ParseMoment reads a time of day, given in Unix seconds or as in RFC 3339.
func ParseMoment(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMilli(int64(math.Round(seconds * 1000))), nil
	}
	moment, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return moment, fmt.Errorf("%q is neither Unix seconds nor a time such as 2027-01-04T12:00:00Z", text)
	}
	return moment, nil
}

// ParseWindow reads "name=from,to". Each end is a time since the start, such as
// 90s, or else a moment. The window is widened to whole seconds of the run.
func (p Plan) ParseWindow(text string) (Window, error) {
	name, ends, _ := strings.Cut(text, "=")
	fromText, toText, _ := strings.Cut(ends, ",")
	from, fromErr := p.sinceStart(fromText)
	to, toErr := p.sinceStart(toText)
	if name == "" || fromErr != nil || toErr != nil {
		return Window{}, fmt.Errorf("window %q must be name=from,to, where each end is like 90s, or Unix seconds, or an RFC 3339 time", text)
	}
	w := Window{name, max(int(math.Floor(from.Seconds())), 0), min(int(math.Ceil(to.Seconds())), p.Seconds)}
	if w.From >= w.To {
		return Window{}, fmt.Errorf("window %q holds none of the run, which lasted %d s from Unix time %d", text, p.Seconds, p.StartUnixMillis/1000)
	}
	return w, nil
}

func (p Plan) sinceStart(text string) (time.Duration, error) {
	if d, err := time.ParseDuration(text); err == nil {
		return d, nil
	}
	moment, err := ParseMoment(text)
	return moment.Sub(time.UnixMilli(p.StartUnixMillis)), err
}
