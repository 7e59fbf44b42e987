package resolve

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestNameOfAPeerThatAnswersIsLookedUpLessOften(t *testing.T) {
	r := New(t.Context(), net.IPv4zero, func(string, error) {})
	const peer = "localhost:7000"
	// lookedUp reports whether a call begins a lookup when the last one is two seconds old.
	lookedUp := func(call func(string) (netip.AddrPort, bool)) bool {
		at := time.Now().Add(-2 * time.Second)
		last := &answer{address: netip.MustParseAddrPort("127.0.0.2:7000"), at: at}
		r.mu.Lock()
		r.names[peer] = last
		r.mu.Unlock()
		call(peer)
		r.mu.Lock()
		defer r.mu.Unlock()
		return last.pending || last.at != at
	}
	if lookedUp(r.AnsweringAddress) {
		t.Error("the name of a peer that answers was looked up")
	}
	if !lookedUp(r.Address) {
		t.Error("the name of a silent peer was not looked up")
	}
}
