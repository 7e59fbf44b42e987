package stamp

import (
	"fmt"
	"time"
)

const (
	year = 365 * 24 * 3600 * Second
	// Ancient is an age at which a value is more likely a slip than any oracle's timestamp. It is short of the 51 years
	// that a dropped digit takes off.
	Ancient = 10 * year
)

var unixUnits = []struct {
	name   string
	length time.Duration
}{{"seconds", time.Second}, {"milliseconds", time.Millisecond}, {"microseconds", time.Microsecond}, {"nanoseconds", time.Nanosecond}}

// Mistaken says what a number looks like, if it is a Unix time within ten years of now. Otherwise it returns "".
func (ts Timestamp) Mistaken(now Timestamp) string {
	for _, unit := range unixUnits {
		seconds := uint64(ts) / uint64(time.Second/unit.length)
		if seconds > uint64(Max/Second) {
			continue
		}
		meant := At(time.Unix(int64(seconds), int64(uint64(ts)%uint64(time.Second/unit.length))*int64(unit.length)))
		if meant.Apart(now) <= Ancient && meant.Apart(now) < ts.Apart(now) {
			return fmt.Sprintf("it looks like Unix %s, and the timestamp of that time is %d", unit.name, meant)
		}
	}
	return ""
}
