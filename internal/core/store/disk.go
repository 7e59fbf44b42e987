package store

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// Compaction returns all that has been saved as one write with a snapshot, for a disk that needs a new file.
func (m *Member) Compaction() (raftlog.Write, error) { return m.replica.Compaction() }

// SaveAgain makes sure that there is a batch to save, for a disk that has lost the log.
func (m *Member) SaveAgain() { m.replica.SaveAgain() }

// NoteLostLog makes the status say, for a while, that the disk has lost the log.
func (m *Member) NoteLostLog(now clock.Instant) { m.replica.Log().NoteLoss(now) }
