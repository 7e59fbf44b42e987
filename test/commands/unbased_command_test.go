package commands

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// Promise 6, for a program that calls the API. TestCommandThatArrivesAfterItTimedOutUndoesNoLaterOne is the control.
func TestLateCommandWithoutABasisUndoesNoLaterOne(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Operate("tenant create 1000")
	path, deliver := stallingPath(t, r.Leader().Address)
	conn, err := stream.Connect(path, nil, trust.Store)
	r.Must(err)
	defer conn.Close()
	if _, err := tsov1.NewAdminClient(conn).Change(rig.Deadline(t, time.Second), changeRequest(t, `id: 7 delete_tenants {tenants: 1000}`)); err == nil {
		t.Fatal("the delete did not time out")
	}
	r.Operate("tenant create 1000")
	deliver()
	time.Sleep(time.Second)
	if r.StatusNow().GroupOf(1000).ID == 0 {
		t.Errorf("tenant 1000 was created after the delete had timed out, and is gone:\n%s", strings.TrimSpace(r.Operate("events --kind command")))
	}
}
