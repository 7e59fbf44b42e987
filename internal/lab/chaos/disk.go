package chaos

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	maxTornBytes = 4096
	// A member's old disk is replaced by a newer copy before one episode in copyOdds.
	copyOdds = 8
)

// damage returns what a member finds in place of its log. Nil is an empty disk.
type damage func(random *rand.Rand, log, old []byte) []byte

func emptyDisk(*rand.Rand, []byte, []byte) []byte { return nil }

func oldDisk(_ *rand.Rand, _, old []byte) []byte { return old }

// tornDisk is a disk that lied about its last syncs.
func tornDisk(random *rand.Rand, log, _ []byte) []byte {
	return log[:max(len(log)-1-random.IntN(maxTornBytes), 0)]
}

func corruptDisk(random *rand.Rand, log, _ []byte) []byte {
	log[random.IntN(len(log))] ^= 1 << random.IntN(8)
	return log
}

func logOf(p *cluster.Process) string { return filepath.Join(p.DataDir, "raft.log") }

// keepOldDisks copies logs while they are being written, as a snapshot of a volume would.
func (s *stage) keepOldDisks() {
	for _, p := range s.cluster.Members() {
		if s.random.IntN(copyOdds) == 0 || s.oldDisks[p] == nil {
			s.oldDisks[p], _ = os.ReadFile(logOf(p)) // At worst, the old disk is an empty one.
		}
	}
}

// swapDisk damages a member's disk while the member is down. A majority of disks always stays intact.
func (s *stage) swapDisk(damage damage) *Fault {
	random, free := s.random, without(s.members, s.taken)
	if len(free) == 0 || s.badDisks == s.spare() {
		return nil
	}
	s.badDisks++
	return s.onProcesses(s.some(1, free), func(ctx context.Context, p *cluster.Process, hold func()) error {
		p.Kill()
		log, err := os.ReadFile(logOf(p))
		if err != nil {
			return err
		}
		log = damage(random, bytes.TrimRight(log, "\x00"), s.oldDisks[p]) // Damage to the zeros after the records would be none.
		if log == nil {
			err = os.RemoveAll(p.DataDir)
		} else {
			err = os.WriteFile(logOf(p), log, 0o600)
		}
		if err != nil {
			return err
		}
		hold()
		return rejoin(ctx, p)
	})
}
