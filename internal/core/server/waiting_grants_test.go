package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The server allows for a fast clock of its own, and over a run of late rounds that must not add up.
func TestGrantsThatKeepWaitingInTheSocketSetNoTimestampBehind(t *testing.T) {
	const stall, promised = 80 * time.Millisecond, 50 * time.Millisecond
	s := beginLater(t)
	s.pass(s.interval())
	s.grantAt(0, members...)
	began := s.at
	for s.at.Sub(began) < 2*time.Second {
		s.pass(s.interval())
		granted := s.at.Sub(began)
		s.at = s.at.Add(stall)
		s.grantAt(granted, members...)
	}
	asked := s.at.Sub(began)
	s.askAt(asked)
	if lag := (later + stamp.Span(asked)).Time().Sub(s.expect(wire.Issued).First.Time()); lag > promised {
		t.Errorf("the timestamp is %v behind", lag)
	}
}

// The grants of the round before the pause are the first that the server reads, and the request is the next.
func TestServerThatWakesFromAPauseSetsNoTimestampBehind(t *testing.T) {
	const pause, promised = 700 * time.Millisecond, 50 * time.Millisecond
	s := beginLater(t)
	s.pass(s.interval())
	s.at = s.at.Add(pause)
	s.grantAt(0, members...)
	s.askAt(pause)
	s.confirm()
	if lag := (later + stamp.Span(pause)).Time().Sub(s.expect(wire.Issued).First.Time()); lag > promised {
		t.Errorf("the timestamp is %v behind", lag)
	}
}
