package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// One late round sets no time back. But the server allows for a fast clock of its own, so a run of them does, little by little.
func TestGrantsThatKeepWaitingInTheSocketSetNoTimestampBehind(t *testing.T) {
	if knownbug.Expect(t, `the timestamp is [\d.]+ms behind`) {
		return
	}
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
