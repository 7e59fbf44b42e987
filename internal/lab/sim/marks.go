package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
)

// memoryFile is where a server remembers its cluster across a restart.
type memoryFile struct {
	saved   server.Memory
	written time.Duration
	hung    bool
}

func (m *Machine) saveMemory(s *server.Server) {
	now, due := m.World.now, m.World.now-m.file.written >= server.SaveInterval || s.SaveIsAwaited()
	if !due || m.file.hung || s.Memory().Mark == (catalog.Mark{}) {
		return
	}
	if m.World.Setup.Files {
		m.file.saved = s.Memory()
	}
	m.file.written = now
	s.NoteSaved(s.Memory().Mark)
}

// HangFile makes a server's saves hang for good.
func (m *Machine) HangFile() { m.file.hung = true }

// LoseFile makes a server that has stopped forget its cluster.
func (m *Machine) LoseFile() { m.file = memoryFile{} }

// judgeHalt fails the run if a member tells the others of a loss, though no store can have lost a committed entry.
func (p *Member) judgeHalt() {
	w, j := p.machine.World, &p.machine.World.Judge
	for _, out := range p.Outbox.Messages {
		switch loss := out.Message.Loss; {
		case loss == nil:
		case j.lossy.Term == 0 && !j.Lineage.SecondStore && !w.severalRestored() && !j.Lineage.electedWithout(loss.Mark.Position):
			w.Failf("false halt: %v says that the store lacks %v, which %s remembers", p.machine, loss.Mark.Position, loss.Witness)
		case w.onLoss != nil:
			w.onLoss(p, loss)
		}
	}
}

// electedWithout reports whether a log that lacks a committed entry has won a later term. No log that has the entry can win after
// that, so it is lost, though the winner may have committed nothing. The next commit is judged for that loss.
func (l *lineage) electedWithout(entry ids.Position) bool {
	for term, log := range l.bases {
		if term > entry.Term && !l.Holds(log, entry) {
			return true
		}
	}
	return false
}

// acceptLoss is the operator of a random run, who overrules a witness at once if the real store has lost its entry.
func (r *SeededRun) acceptLoss(p *Member, loss *msg.Loss) {
	l := &r.Judge.Lineage
	if l.Holds(r.Judge.seen.applied, loss.Mark.Position) && !l.electedWithout(loss.Mark.Position) {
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
