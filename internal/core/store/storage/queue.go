package storage

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// step is a write, if there is anything to save, and what must wait until it is saved.
type step struct {
	write *raftlog.Write
	then  func()
	// The catalog that then puts in use, or nil. It goes on to change, and the simulator's snapshots of a member's memory
	// cannot see into a function. So nothing else that changes may be held only by then.
	catalog *catalog.Catalog
}

// Idle reports whether no step waits for the disk.
func (l *Log) Idle() bool { return len(l.queued)+len(l.saving) == 0 }

// SyncTime is how long the last batch took to save, or the present one has taken if that is longer.
func (l *Log) SyncTime(now clock.Instant) time.Duration {
	return max(l.saveTime, l.PresentSaveTime(now))
}

// PresentSaveTime is how long the present batch has taken, or zero if there is none.
func (l *Log) PresentSaveTime(now clock.Instant) time.Duration {
	if !l.busy {
		return 0
	}
	return now.Sub(l.savingSince)
}

// Enqueue queues a write, which may be nil, and a function to call once it and all earlier writes are saved.
func (l *Log) Enqueue(w *raftlog.Write, then func()) { l.EnqueueWith(w, nil, then) }

// EnqueueWith is Enqueue for a write that brings a catalog, which then puts in use.
func (l *Log) EnqueueWith(w *raftlog.Write, c *catalog.Catalog, then func()) {
	l.queued = append(l.queued, step{w, then, c})
	if w == nil {
		return
	}
	l.hard = w.HardState
	if w.Snapshot != nil || len(w.Entries) > 0 {
		l.last = LastOf(raftlog.Image(*w))
	}
}

// Saving reports whether the shell is saving a batch.
func (l *Log) Saving() bool { return l.busy }

// SavingFor reports whether the shell has been saving one batch for at least so long.
func (l *Log) SavingFor(d time.Duration, now clock.Instant) bool {
	return l.Saving() && !l.savingSince.Within(d, now)
}

// LastSaveTime returns how long the last batch took to save.
func (l *Log) LastSaveTime() time.Duration { return l.saveTime }

// LastingDelay is LastSaveTime if all saves have been slow for seconds, and otherwise zero.
func (l *Log) LastingDelay() time.Duration {
	if l.slowSince == 0 || l.slowSince.Within(lastingSpell, l.savingSince) {
		return 0
	}
	return l.saveTime
}

// Full reports whether so many steps are queued that appends must be dropped.
func (l *Log) Full() bool { return len(l.queued) >= maxQueuedSteps }

// HasBatch reports whether the shell can take a batch.
func (l *Log) HasBatch() bool { return !l.Saving() && len(l.queued) > 0 }

// batchSteps returns how many steps the next batch has. A write that replaces the log goes with all the steps before it, so that
// memory again matches the disk between batches.
func (l *Log) batchSteps() (steps int) {
	bytes := 0
	for i, s := range l.queued {
		switch {
		case s.write == nil:
		case s.write.Snapshot != nil:
			bytes, steps = 0, i
		default:
			bytes += sizeOf(s.write.Entries)
		}
		if steps == i && (i == 0 || bytes <= maxBatchBytes) {
			steps++
		}
	}
	return steps
}

// TakeBatch appends the next queued writes to a list, and counts them as being saved.
func (l *Log) TakeBatch(now clock.Instant, writes []raftlog.Write) []raftlog.Write {
	steps := l.batchSteps()
	l.saving, l.queued, l.savingSince = l.queued[:steps], append([]step(nil), l.queued[steps:]...), now
	l.busy = true
	for _, s := range l.saving {
		if s.write != nil {
			writes = append(writes, *s.write)
		}
	}
	return writes
}

// Saved says that the batch is on the disk, and runs all that waited for it.
func (l *Log) Saved(now clock.Instant) {
	saved := l.saving
	l.saving, l.busy, l.saveTime = nil, false, now.Sub(l.savingSince)
	l.slowSince = cmp.Or(l.slowSince, l.savingSince)
	if l.saveTime < lastingSync {
		l.slowSince = 0
	}
	for _, s := range saved {
		s.then()
	}
}

// RunStep runs the next step if it has nothing to save and nothing to wait for, and reports whether it did.
func (l *Log) RunStep() bool {
	if !l.HasBatch() || l.queued[0].write != nil {
		return false
	}
	then := l.queued[0].then
	l.queued = l.queued[1:]
	then()
	return true
}

// nextSteps returns the list that has the next step.
func (l *Log) nextSteps() *[]step {
	if len(l.saving) > 0 {
		return &l.saving
	}
	return &l.queued
}

// NextWrite returns what the next step saves, which may be nothing. The log must not be Idle.
func (l *Log) NextWrite() raftlog.Write {
	return *cmp.Or((*l.nextSteps())[0].write, new(raftlog.Write))
}

// Skip runs the next step as if its write were saved. The caller must begin the next batch with the whole log.
func (l *Log) Skip() {
	steps := l.nextSteps()
	then := (*steps)[0].then
	*steps = (*steps)[1:]
	then()
}

// Waiting returns the entries that are queued or being saved.
func (l *Log) Waiting() (entries []*pb.Entry) {
	for _, s := range slices.Concat(l.saving, l.queued) {
		if s.write != nil {
			entries = append(entries, s.write.Entries...)
		}
	}
	return entries
}

// NoteLoss says that the disk has lost what was saved, and is saving it again.
func (l *Log) NoteLoss(now clock.Instant) { l.lostAt = now }

// LostLately reports whether the disk has lately lost what was saved.
func (l *Log) LostLately(now clock.Instant) bool { return l.lostAt.Within(lossNotice, now) }
