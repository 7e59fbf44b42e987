package node

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/msg"
)

// The shell's endpoint has not started, so a datagram that it sends itself stays in its socket.
func TestShellThatIsBehindStartsNoCopiesForOneNotice(t *testing.T) {
	r, _ := newTestReader(t)
	s, now := r.shell, clock.Instant(time.Hour)
	s.handleNotice(now, "before", &msg.Unheard{})
	if copying := s.Paths.copying(now); copying != 1 {
		t.Fatalf("with empty sockets, a notice started copies to %d peers", copying)
	}
	for began := time.Now(); s.Endpoint.PeerBacklog().Wait < 4*fallback.BacklogLife; time.Sleep(fallback.BacklogLife) {
		if time.Since(began) > testPatience {
			t.Fatal("no backlog shows")
		}
		batch := s.Endpoint.NewBatch()
		batch.Post(s.Endpoint.Address(), []byte("unread"), true)
		batch.Finish()
	}
	now = now.Add(time.Minute)
	s.handleNotice(now, "after", &msg.Unheard{})
	if copying := s.Paths.copying(now); copying != 0 {
		t.Errorf("behind a backlog, one notice started copies to %d peers", copying)
	}
}
