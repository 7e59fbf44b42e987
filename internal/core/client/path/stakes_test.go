package path

import "testing"

func TestRetryIsLostOnceALaterDatagramIsAcknowledgedUnlessItIsAnsweredAfterAll(t *testing.T) {
	var s Stakes
	for _, number := range []uint64{1, 2, 3, 5} {
		s.Add(number)
	}
	if s.Answer(2) || s.Before(4) != 2 {
		t.Fatalf("with 1 and 3 unanswered, %d count as lost", s.Before(4))
	}
	s.Settle(4, true)
	if s.Before(4) != 0 || !s.Answer(3) || s.Answer(5) {
		t.Errorf("only the late reply to 3 should owe a token: %+v", s)
	}
}

func TestLongOutageStakesFewTokens(t *testing.T) {
	var s Stakes
	for number := range uint64(1000) {
		s.Add(number)
	}
	if lost := s.Before(1000); lost != 32 {
		t.Errorf("%d tokens would come back", lost)
	}
}
