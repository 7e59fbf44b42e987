package control

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/test/rig"
)

func TestPausedMembersAreUnreachableToAClientInUse(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	c := newClient(r)
	for range 20 { // It then has a connection to every member.
		r.Must(c.ResumeBalancer(t.Context()))
	}
	for _, member := range r.Members() {
		member.Pause()
		defer member.Resume()
	}
	_, err := c.Status(rig.Deadline(t, 25*time.Second))
	fails(t, err, admin.ErrUnreachable, "no answer")
}
