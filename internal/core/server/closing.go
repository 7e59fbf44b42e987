package server

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// A primary that confirms a seal, or leaves, reports how far its groups have counted. Their tenants then continue from there, and
// not from the ceilings: see closing.go in package catalog. A report is sent only after an exclusive round that began once the
// server had stopped serving those tenants, so no other clone of its memory can have sent, or can yet send, a value that it lacks.

// closing is the state of an incarnation's reports.
type closing struct {
	fencedAt     clock.Instant    // When a seal last became safe to confirm.
	sealsChecked clock.Instant    // When confirmSeals last ran.
	final        *catalog.Closing // Of every group that the incarnation led when it stopped.
	taken        catalog.Taken    // It goes with every renewal, in case the incarnation fails and makes no report.
}

// reportOn returns what has been taken in those of some groups that match.
func (s *Server) reportOn(groups map[ids.GroupID]*primary, match func(ids.GroupID) bool) *catalog.Closing {
	report := &catalog.Closing{Taken: map[ids.GroupID]stamp.Timestamp{}}
	for id, p := range groups {
		if match(id) {
			//plant:parked-unreported value = p.sent
			report.Taken[id] = p.Last()
		}
	}
	return report
}

// confirmSeals tells the store of the seals that this server may confirm, if it has any. Their tenants wait meanwhile, and a
// member that grants at once may be slow at all else. So the word goes to every member, and the leader takes the first copy.
func (s *Server) confirmSeals() {
	s.current.closing.sealsChecked = s.now
	//plant:unregistered-fence,unregistered-old-fence,report-beside-copy value = s.view.Changed.Revision
	upTo := s.current.fenced.Revision
	report := s.reportOn(s.current.sealed, func(id ids.GroupID) bool {
		sealed := s.view.Groups[id].Seal.Revision
		return sealed != 0 && sealed <= upTo
	})
	//plant:unregistered-fence,unregistered-old-fence cond = $ || s.current.holder == nil
	if len(report.Taken) > 0 {
		for _, m := range s.store.voters() {
			//plant:seal-confirmed-upstream before if m != s.store.upstream { continue }
			s.proposeTo(m, catalog.Proposal{Fenced: upTo, Closing: report})
		}
	}
}

// confirmSealsAgain repeats a confirmation that has had no effect: after one interval between renewals, and then ever less often.
func (s *Server) confirmSealsAgain() {
	c := &s.current.closing
	if !c.sealsChecked.Within(min(max(c.sealsChecked.Sub(c.fencedAt), s.interval()), proposalInterval), s.now) {
		s.confirmSeals()
	}
}

// keepFinalReport must be called before the incarnation stops, and drops its allocators.
func (s *Server) keepFinalReport() {
	//plant:stops-twice cond = true
	if !s.current.stopped {
		s.current.closing.final = s.reportOn(s.current.primaries, func(ids.GroupID) bool { return true })
	}
}
