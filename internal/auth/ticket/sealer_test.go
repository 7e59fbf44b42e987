package ticket

import (
	"bytes"
	"testing"
)

func TestASealerTalksToServersAndLeavesTheRestToItsCache(t *testing.T) {
	s := newFixture()
	sealer, stranger := s.client.Sealer(), s.newClient().Sealer()
	envelope := sealer.Seal(nil, request)
	answer, err := s.answer(s.server, envelope)
	if err != nil {
		t.Fatal(err)
	}
	ofStore, err := s.answer(s.member, s.client.Seal(nil, request, true))
	if err != nil || !sealer.CanOpen(answer) || stranger.CanOpen(answer) || sealer.CanOpen(ofStore) {
		t.Errorf("a Sealer must accept only servers' replies under its own ticket; the member's error is %v", err)
	}
	if Serial(answer) != Serial(envelope) || Serial(answer) == Serial(stranger.Seal(nil, request)) {
		t.Error("the serial does not tell whose reply it is")
	}
	forged := bytes.Clone(answer)
	forged[len(forged)-1]++
	if _, err := sealer.Open(forged); err == nil {
		t.Error("an altered reply was opened")
	}
	if got, err := sealer.Open(answer); err != nil || !bytes.Equal(got, reply) {
		t.Errorf("opened %x, %v; want %x", got, err, reply)
	}
}
