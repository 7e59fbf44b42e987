package resolve

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

const peer = "localhost:7000"

// resolved returns a resolver whose answer for peer is an hour old, and the peers that it has reported.
func resolved(t *testing.T, answer string) (*Resolver, chan string) {
	reports := make(chan string, 8)
	r := New(t.Context(), net.IPv4zero, func(peer string, _ error) { reports <- peer })
	n := r.getOrCreate(peer)
	n.list(netip.MustParseAddrPort(answer))
	n.lookedUp = time.Now().Add(-time.Hour)
	return r, reports
}

func expect(t *testing.T, r *Resolver, inUse string, candidates ...string) {
	t.Helper()
	got, _ := r.Address(peer)
	if all := r.Candidates(peer); got.String() != inUse || !slices.Equal(all, candidates) {
		t.Fatalf("datagrams go to %v, and dials to %v; want %v and %v", got, all, inUse, candidates)
	}
}

func TestANameIsLookedUpAgainOnlyWhenItIsDoubted(t *testing.T) {
	r, reports := resolved(t, "127.0.0.2:7000")
	expect(t, r, "127.0.0.2:7000", "127.0.0.2:7000")
	if n := r.names[peer]; n.pending || time.Since(n.lookedUp) < time.Hour {
		t.Fatal("the name of a peer that answers was looked up")
	}
	r.Doubt(peer)
	<-reports
	expect(t, r, "127.0.0.1:7000", "127.0.0.1:7000")
}

// Behind NAT, a peer is heard from an IP at which it cannot be reached.
func TestDatagramsGoToAHeardAddressOnlyOnceThePeerIsReachedThere(t *testing.T) {
	r, reports := resolved(t, "192.0.2.1:7000")
	r.Heard(peer, netip.MustParseAddr("192.0.2.2"))
	<-reports
	expect(t, r, "192.0.2.1:7000", "192.0.2.2:7000", "192.0.2.1:7000")

	r.Reached(peer, "192.0.2.1:7000")
	r.Heard(peer, netip.MustParseAddr("192.0.2.2"))
	expect(t, r, "192.0.2.1:7000", "192.0.2.1:7000", "192.0.2.2:7000")

	r.Reached(peer, "192.0.2.2:7000")
	r.names[peer].list(netip.MustParseAddrPort("192.0.2.3:7000")) // A cache has caught up with an earlier move.
	expect(t, r, "192.0.2.2:7000", "192.0.2.3:7000", "192.0.2.2:7000")
}

// Each report makes a link redial, from the pool's next address, which the peer then hears.
func TestAPoolOfTranslatedAddressesIsNoSignOfMoves(t *testing.T) {
	r, reports := resolved(t, "192.0.2.1:7000")
	r.Heard(peer, netip.MustParseAddr("192.0.2.2"))
	<-reports
	r.Reached(peer, "192.0.2.1:7000")
	r.Heard(peer, netip.MustParseAddr("192.0.2.3"))
	expect(t, r, "192.0.2.1:7000", "192.0.2.1:7000", "192.0.2.3:7000")
}

func TestDNSThatRotatesItsAnswersMovesNobody(t *testing.T) {
	first, second := netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("192.0.2.2:7000")
	n := new(name)
	n.list(first, second)
	if moved := n.list(second, first); moved || n.inUse != first {
		t.Errorf("moved is %v, and datagrams go to %v", moved, n.inUse)
	}
}

func TestASilentAddressGivesWayToTheNextThatAnswers(t *testing.T) {
	listening := func(answers bool) netip.AddrPort {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		go func() {
			for answers {
				conn, err := l.Accept()
				if err != nil {
					return
				}
				conn.Close()
			}
		}()
		return netip.MustParseAddrPort(l.Addr().String())
	}
	paused, dead, first, last := listening(false), netip.MustParseAddrPort("127.0.0.1:1"), listening(true), listening(true)
	for want, listed := range map[netip.AddrPort][]netip.AddrPort{last: {dead, paused, last}, first: {first, dead}} {
		r := New(t.Context(), net.IPv4zero, nil)
		n := r.getOrCreate(peer)
		n.list(listed...)
		n.lookedUp = time.Now().Add(time.Hour)
		r.Doubt(peer)
		for searching := true; searching; time.Sleep(10 * time.Millisecond) {
			r.mu.Lock()
			searching = n.searching
			r.mu.Unlock()
		}
		if got, _ := r.Address(peer); got != want {
			t.Errorf("of %v, datagrams go to %v; want %v", listed, got, want)
		}
	}
}
