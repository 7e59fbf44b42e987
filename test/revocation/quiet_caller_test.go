package revocation

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// If the check waited for a reply, a quiet caller would need a deadline of two round trips. Here the first call gets no reply, and
// the second can reach no member, so it is served only if the first has brought a check about.
func TestQuietCallersCheckGoesBesideItsRequest(t *testing.T) {
	rig.LongTest(t)
	config := rig.Secure
	config.Network = true
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	clients, callers := r.EachTransport(), []string{cluster.Clients}
	time.Sleep(ticket.CheckLife + 3*time.Second)
	for _, p := range r.Servers() {
		p.Pause()
	}
	for _, client := range clients {
		client.Next(rig.Deadline(t, 100*time.Millisecond), 1)
	}
	for _, p := range r.Servers() {
		p.Resume()
	}
	time.Sleep(time.Second)
	for _, p := range r.Members() {
		defer r.Network().Cut(callers, []string{p.Address})()
	}
	for transport, client := range clients {
		if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
			t.Errorf("by %s: %v", transport, err)
		}
	}
}
