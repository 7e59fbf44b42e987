package detector

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/lease"
)

// A member reads renewals from several sockets, each on a thread of its own. When it is short of CPU, one of them may be behind while
// the others are not, so that some servers seem to have fallen silent among others that are well. A member therefore knows of a silence
// only up to the arrival of the oldest datagram that it has yet to read.

// unread is the state of this member's sockets.
type unread struct {
	backlog    fallback.Backlog
	overflowed clock.Instant
}

// NoteBacklog takes in the present state of the sockets on which renewals arrive.
func (d *Detector) NoteBacklog(now clock.Instant, b fallback.Backlog) {
	if b.Overflows != d.unread.backlog.Overflows {
		d.unread.overflowed = now
	}
	d.unread.backlog = b
}

// length returns how much of the latest time this member knows nothing about. What a full socket has dropped will never be read, so
// each server then needs time to renew again. The limit keeps a flooded member from hiding a dead server for long.
func (u *unread) length(now clock.Instant) time.Duration {
	if u.overflowed.Within(lease.AdaptiveCap, now) {
		return patientSilence
	}
	return min(u.backlog.Wait, patientSilence)
}
