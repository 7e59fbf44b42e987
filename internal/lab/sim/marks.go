package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/trail"
)

// memoryFile is where a server remembers its cluster across a restart.
type memoryFile struct {
	saved   server.Memory
	others  []server.Memory // See AddFile.
	written time.Duration
	hung    bool
}

func (m *Machine) saveMemory(s *server.Server) {
	now, due := m.World.now, m.World.now-m.file.written >= server.SaveInterval || s.SaveIsAwaited()
	if !due || m.file.hung || s.Memory().Mark == (trail.Mark{}) {
		return
	}
	if m.World.Setup.Files {
		m.file.saved = s.Memory()
	}
	m.file.written = now
	s.NoteSave(s.Memory(), true)
}

// SavedMemory returns what a server's file holds.
func (m *Machine) SavedMemory() server.Memory { return m.file.saved }

// SavedMark returns the mark in a server's file.
func (m *Machine) SavedMark() trail.Mark { return m.file.saved.Mark }

// HangFile makes a server's saves hang for good.
func (m *Machine) HangFile() { m.file.hung = true }

// AddFile gives a server that has stopped the file of another cluster, as if it had since served that one.
func (m *Machine) AddFile(memory server.Memory) {
	m.file.others = slices.Insert(m.file.others, 0, memory)
}

// LoseFile makes a server that has stopped forget its cluster.
func (m *Machine) LoseFile() { m.file = memoryFile{} }

// judgeHalt fails the run if a member tells the others of a loss, unless old disks have cost the store that very entry.
func (p *Member) judgeHalt() {
	w, j := p.machine.World, &p.machine.World.Judge
	for _, out := range p.Outbox.Messages {
		switch loss := out.Message.Loss; {
		case loss == nil:
		case !j.Lineage.SecondStore && !w.severalRestored() && !w.hasLost(loss.Mark.Position, loss.Mark.Position.Revision):
			w.Failf("false halt: %v says that the store lacks %v, which %s remembers", p.machine, loss.Mark.Position, loss.Witness)
		case w.onLoss != nil:
			w.onLoss(p, loss)
		}
	}
}

// hasLost reports whether old disks have cost the store the entry at some revision of a committed log. That is so once a log without
// the entry has won a later term, though the winner may have committed nothing: Raft then prefers the winner's log.
func (w *World) hasLost(committed ids.Position, revision ids.Revision) bool {
	l := &w.Judge.Lineage
	for term, log := range l.bases {
		if term > committed.Term && l.shared(log, committed).Revision < revision {
			return w.Judge.lossy.Term != 0 || w.mayLose()
		}
	}
	return false
}

// acceptLoss is the operator of a random run, who overrules a witness at once if the real store has lost a command. A store that
// has lost only other entries must go on by itself.
func (r *SeededRun) acceptLoss(p *Member, loss *msg.Loss) {
	l, mark := &r.Judge.Lineage, loss.Mark
	if l.shared(r.Judge.seen.applied, mark.Position).Revision >= mark.Command.Revision && !r.hasLost(mark.Position, mark.Command.Revision) {
		return
	}
	if witness := r.At[loss.Witness]; !slices.Contains(l.Overruled, witness) {
		l.Overruled = append(l.Overruled, witness)
	}
	p.machine.doAfter(0, func(now clock.Instant) { p.Overrule(now, []ids.Address{loss.Witness}) })
}

// severalRestored reports whether more members have been restored from snapshots than a store can outvote.
func (w *World) severalRestored() bool {
	return len(Where(w.Stores, func(m *Machine) bool { return m.Member() != nil && m.Member().restored })) > 1
}
