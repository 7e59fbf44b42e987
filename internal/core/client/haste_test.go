package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A crowd of quiet clients has thousands of saved tokens. If each spent them on one call, any brief queue would become an overload.
func TestCallThatNoServerAnswersDoesNotSpendEverySavedTokenAtOnce(t *testing.T) {
	s := begin(t)
	s.serveAfter(ms, false)
	s.pass(ms)
	s.call(1)
	if sent := s.live(maxBackoff, silence); sent.datagrams > 1+maxTokens/2 {
		t.Errorf("sent %d datagrams for one call", sent.datagrams)
	}
}

func TestQuietClientRemembersTheFalseAlarmsOfAnOverload(t *testing.T) {
	s := begin(t)
	s.know(2, "other")
	for _, roundTrip := range []time.Duration{ms, 300 * ms, 900 * ms} {
		for i, primary := range []ids.Address{"primary", "other"} {
			s.call(ids.TenantID(i + 1))
			request := s.sentTo(primary)
			s.pass(roundTrip)
			s.issue(request, 200)
			s.live(maxTimeout, silence)
		}
	}
	s.live(2*pathLife, silence)
	s.call(1)
	if sent := s.live(150*ms, silence); sent.datagrams > 1 {
		t.Errorf("sent %d datagrams for a call that waits less than the last ones did", sent.datagrams)
	}
}
