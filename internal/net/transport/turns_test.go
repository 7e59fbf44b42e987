package transport

import (
	"crypto/rand"
	"testing"
)

func TestViewWaitsForATurnAndOtherMessagesDoNot(t *testing.T) {
	member, server, other := start(t, "127.0.0.1:0"), start(t, "127.0.0.1:0"), start(t, "127.0.0.1:0")
	view := make([]byte, 2*minTurnBytes)
	rand.Read(view)
	for range maxTurns {
		member.turns <- struct{}{}
	}
	encode := func() *[]byte { return &view }
	member.SendInTurn(server.Address(), len(view), encode)
	for range 10 {
		member.SendLarge(other.Address(), len(view), encode)
		other.expect(t, member, string(view))
	}
	if len(server.inbox) > 0 {
		t.Fatal("the view was sent though no turn was free")
	}
	<-member.turns
	for range 2 { // The second needs the first's turn.
		member.SendInTurn(other.Address(), len(view), encode)
		other.expect(t, member, string(view))
	}
	server.expect(t, member, string(view))
}

func TestPeersThatTakeNothingDoNotKeepTheirTurns(t *testing.T) {
	member, server := start(t, "127.0.0.1:0"), start(t, "127.0.0.1:0")
	for range maxTurns {
		member.awaitTurn(nil) // The write never ends.
	}
	view := make([]byte, minTurnBytes)
	rand.Read(view)
	member.SendInTurn(server.Address(), len(view), func() *[]byte { return &view })
	server.expect(t, member, string(view))
}
