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

// shortageLife is how long `tso status` lists a shortage after it was last reported. The alert looks back as far.
const shortageLife = time.Minute

// shortages lets `tso status` say which processes close connections, and why. No core has a part in that: each shell
// reports its own shortages to the store's members, whose shells add them to their status.
type shortages struct {
	checked  clock.Instant
	dropped  [ids.Shortages]uint64                        // The endpoint's counts at that time.
	reported [ids.Shortages]map[ids.Address]clock.Instant // When each process last reported the shortage.
}

// reportShortages tells the members if connections have been closed since the last report. It runs under the core's lock at every tick.
func (s *shell) reportShortages(now clock.Instant, members func() []ids.Address) {
	if !s.shortages.checked.TryReset(warnInterval, now) {
		return
	}
	for kind := range ids.Shortages {
		maps.DeleteFunc(s.shortages.reported[kind], func(_ ids.Address, at clock.Instant) bool { return !at.Within(shortageLife, now) })
		if dropped := s.endpoint.Dropped(kind); dropped != s.shortages.dropped[kind] {
			s.shortages.dropped[kind] = dropped
			s.shortages.note(now, ids.Address(s.endpoint.Address()), kind)
			for _, member := range members() {
				s.send(member, &msg.Message{Shortage: &kind})
			}
		}
	}
}

func (s *shortages) note(now clock.Instant, from ids.Address, kind ids.Shortage) {
	if kind >= ids.Shortages {
		return
	}
	if s.reported[kind] == nil {
		s.reported[kind] = map[ids.Address]clock.Instant{}
	}
	s.reported[kind][from] = now
}

// survey returns the member's whole status, with the shortages among its problems.
func (n *memberNode) survey() report.Status {
	status := n.member.Status(n.do)
	n.do(func(clock.Instant) {
		for kind := range ids.Shortages {
			status.AddShortage(kind, slices.Sorted(maps.Keys(n.shortages.reported[kind])))
		}
	})
	return status
}
