package slowdown

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
)

const (
	// MaxRecords is how many records of each cause a Log keeps.
	MaxRecords = 256
	// Retention is the age below which no record is dropped. It covers a weekend.
	Retention = 72 * time.Hour

	// pause is the longest gap within one spell: a few of the servers' reports.
	pause = 3 * stamp.Second
	// blur is the longest time that a record covers for tenants that were held up at different moments, while the log has room.
	blur = 30 * stamp.Second
)

// Log holds the records of each cause apart, oldest first, so that a flood of one cause cannot push out another. Nor does a
// flood push out earlier records of its own cause: a full list joins the two that are closest in time, and those are the flood's.
//
// Lists and records are replaced, never changed in place, so a clone of the map can be read while the log goes on.
type Log map[Cause][]*Record

// Add takes in a record, which may come from another process. It keeps no reference to it.
func (l *Log) Add(received *Record) {
	if int(received.Cause) >= len(Causes) || received.From == 0 {
		return
	}
	r := join(received)
	if l.Contains(r) {
		return
	}
	list := append(slices.Clone((*l)[r.Cause]), r)
	switch n := len(list); {
	case n >= 2 && list[n-2].adjoins(r) && (list[n-2].spanWith(r) <= blur || list[n-2].namesTheSame(r)):
		list = joinAt(list, n-2)
	case n >= 3 && list[n-3].adjoins(list[n-2]) && list[n-3].namesTheSame(list[n-2]): // A long spell, which several servers report.
		list = joinAt(list, n-3)
	case n <= MaxRecords:
	case r.Until.Past(list[0].Until) > stamp.Span(Retention):
		list = list[1:]
	default:
		list = joinAt(list, closestPair(list))
	}
	if *l == nil {
		*l = Log{}
	}
	(*l)[r.Cause] = list
}

// joinAt joins a record with the next.
func joinAt(list []*Record, at int) []*Record {
	return slices.Replace(list, at, at+2, join(list[at], list[at+1]))
}

func closestPair(list []*Record) (at int) {
	for i := range len(list) - 1 {
		if list[i].spanWith(list[i+1]) < list[at].spanWith(list[at+1]) {
			at = i
		}
	}
	return at
}

// Contains reports whether the log already says all that a record does.
func (l Log) Contains(r *Record) bool {
	return slices.ContainsFunc(l[r.Cause], func(kept *Record) bool { return kept.contains(r) })
}

// Drop removes the records that match.
func (l Log) Drop(match func(*Record) bool) {
	for cause, list := range l {
		l[cause] = slices.DeleteFunc(slices.Clone(list), match)
		if len(l[cause]) == 0 {
			delete(l, cause)
		}
	}
}

// Oldest returns one record for each cause. It joins the first with those that follow it within blur, so that a log can be
// emptied faster than it fills.
func (l Log) Oldest() (records []Record) {
	for cause := range Cause(len(Causes)) {
		list, n := l[cause], 1
		for n < len(list) && list[0].spanWith(list[n]) <= blur {
			n++
		}
		if len(list) > 0 {
			records = append(records, *join(list[:n]...))
		}
	}
	return records
}

// All returns every record, by cause.
func (l Log) All() (records []*Record) {
	for cause := range Cause(len(Causes)) {
		records = append(records, l[cause]...)
	}
	return records
}

// Bytes errs high on the size of the log's encoding.
func (l Log) Bytes() (size int) {
	for _, list := range l {
		for _, r := range list {
			size += r.bytes()
		}
	}
	return size
}

// Verify checks a log that has been decoded.
func (l Log) Verify() error {
	for cause, list := range l {
		damaged := func(r *Record) bool { return r == nil || r.Cause != cause }
		if int(cause) >= len(Causes) || len(list) > MaxRecords || slices.ContainsFunc(list, damaged) {
			return errors.New("the record of slowdowns is damaged")
		}
	}
	return nil
}
