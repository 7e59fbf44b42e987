package node

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	// shortageLife is how long `tso status` lists a shortage after it was last reported. The alert looks back as far.
	shortageLife = time.Minute
	// Any stall can overflow a socket. So the kernel's losses are listed only once lastingChecks in a row have found more, and
	// only while that goes on.
	lastingChecks  = 3
	kernelLossLife = 2 * WarnInterval
)

// shortages lets `tso status` say which processes close connections or lose datagrams, and why. No core has a part in that:
// each shell reports its own shortages to the store's members, whose shells add them to their status.
type shortages struct {
	checked     clock.Instant
	fileCurrent clock.Instant // See NoteFile. Zero if the process keeps no file.
	kinds       [ids.Shortcomings]struct {
		dropped  uint64                        // This process's count at that time.
		rises    int                           // How many checks in a row have found that higher.
		reported map[ids.Address]clock.Instant // When each process last reported the shortage.
	}
}

// ReportShortages tells the members what has been dropped since the last report. It runs under the core's lock at every tick.
func (s *Shell) ReportShortages(now clock.Instant, members func() []ids.Address) {
	if !s.shortages.checked.TryReset(WarnInterval, now) {
		return
	}
	for kind := range ids.Shortcomings {
		if !s.shortages.check(now, kind, s.countDropped(kind)) && (kind != ids.FileUnsaved || !s.fileLags(now)) {
			continue
		}
		s.shortages.note(now, ids.Address(s.Endpoint.Address()), kind)
		for _, member := range members() {
			s.send(member, &msg.Message{Shortage: &kind})
		}
	}
}

// NoteFile takes in that a server's file has been found up to date. A save that fails or hangs shows by the lack of such a call.
func (s *Shell) NoteFile(now clock.Instant) { s.shortages.fileCurrent = now }

func (s *Shell) fileLags(now clock.Instant) bool {
	return s.shortages.fileCurrent != 0 && !s.shortages.fileCurrent.Within(WarnInterval, now)
}

func (s *Shell) countDropped(kind ids.Shortage) uint64 {
	switch kind {
	case ids.SocketsOverflow:
		return s.Endpoint.Overflows()
	case ids.SendsRefused:
		return countUnsent()
	case ids.FileUnsaved:
		return 0
	}
	return s.Endpoint.Pools().Dropped(kind)
}

// check forgets old reports, takes in this process's count, and returns whether that should be reported.
func (s *shortages) check(now clock.Instant, kind ids.Shortage, dropped uint64) (due bool) {
	k, life, needed := &s.kinds[kind], shortageLife, 1
	if kind >= ids.Shortages {
		life, needed = kernelLossLife, lastingChecks
	}
	maps.DeleteFunc(k.reported, func(_ ids.Address, at clock.Instant) bool { return !at.Within(life, now) })
	k.rises++
	if dropped == k.dropped {
		k.rises = 0
	}
	k.dropped = dropped
	return k.rises >= needed
}

func (s *shortages) note(now clock.Instant, from ids.Address, kind ids.Shortage) {
	if kind >= ids.Shortcomings {
		return
	}
	k := &s.kinds[kind]
	if k.reported == nil {
		k.reported = map[ids.Address]clock.Instant{}
	}
	k.reported[from] = now
}

// AddShortages adds the processes' reports to a status. It runs under the core's lock.
func (s *Shell) AddShortages(status *report.Status) { s.shortages.addTo(status) }

func (s *shortages) addTo(status *report.Status) {
	at := func(kind ids.Shortage) []ids.Address { return slices.Sorted(maps.Keys(s.kinds[kind].reported)) }
	for kind := range ids.Shortages {
		status.AddShortage(kind, at(kind))
	}
	status.AddKernelLosses(at(ids.SocketsOverflow), at(ids.SendsRefused))
	status.AddUnsavedFiles(at(ids.FileUnsaved))
}
