package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

func (s *fixture) sendPart(list []ids.TenantID, from, upTo int) {
	s.commit(Command{List: &ListPart{Of: IDOfList(list), Before: uint32(from), Tenants: list[from:upTo]}})
}

func (s *fixture) askListed(op Operation) RequestID {
	s.drawn++
	id := IDOfList(op.Tenants)
	op.Tenants = nil
	s.commit(Command{Submit: &Submit{Request: RequestID(s.drawn), Operations: []Operation{op}, List: id}})
	return RequestID(s.drawn)
}

func TestCommandTakesItsOwnWholeListOrNone(t *testing.T) {
	own, other := []ids.TenantID{104, 101, 103, 102}, []ids.TenantID{201, 202, 203, 204}
	for name, send := range map[string]func(*fixture){
		"half":              func(s *fixture) { s.sendPart(own, 0, 2) },
		"a half twice":      func(s *fixture) { s.sendPart(own, 0, 2); s.sendPart(own, 0, 2) },
		"out of order":      func(s *fixture) { s.sendPart(own, 2, 4); s.sendPart(own, 0, 2) },
		"another's":         func(s *fixture) { s.sendPart(other, 0, 4) },
		"another's between": func(s *fixture) { s.sendPart(own, 0, 2); s.sendPart(other, 0, 2); s.sendPart(own, 2, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t)
			before := s.Owners.Len()
			send(s)
			if !s.isBusy(s.askListed(create(0, own...))) || s.Owners.Len() != before {
				t.Fatalf("the command was not told to wait, or %d tenants were made", s.Owners.Len()-before)
			}
			s.sendPart(own, s.Listed(IDOfList(own)), len(own))
			s.succeeded(s.askListed(create(0, own...)))
			if s.Owners.Len() != before+len(own) || slices.ContainsFunc(own, func(t ids.TenantID) bool { return s.GroupOf(t) == nil }) {
				t.Errorf("%d tenants were made, and not the %d", s.Owners.Len()-before, len(own))
			}
		})
	}
}

func TestListedCommandIsCheckedWhenItsOwnEntryIsApplied(t *testing.T) {
	s, op := small(t), create(0, 101, 102)
	op.MustChange = true
	s.sendPart(op.Tenants, 0, 2)
	s.do(create(0, 102))
	if outcome := s.outcome(s.askListed(op)); outcome.Err == nil || s.GroupOf(101) != nil {
		t.Errorf("the outcome is %v, though a tenant was made after the list was sent", outcome.Err)
	}
}

func TestNoListIsKeptBelowItsVersion(t *testing.T) {
	s, list := smallAt(t, version.ListsGoAhead-1), []ids.TenantID{101}
	s.sendPart(list, 0, 1)
	if s.Listed(IDOfList(list)) != 0 {
		t.Error("the catalog has the list")
	}
}
