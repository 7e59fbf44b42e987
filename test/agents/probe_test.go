package agents

import (
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// startWithoutProbedTenant returns a cluster, and a certificate for the tenants 1 and 2, of which the first does not exist.
func startWithoutProbedTenant(t *testing.T) (_ *rig.Rig, certificates string) {
	r := rig.StartBare(t, rig.Secure)
	r.Operate("tenant delete 1")
	return r, assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: 2}}}))
}

func TestAgentIsReadyAgainThoughACallForAForbiddenTenantTimedOut(t *testing.T) {
	rig.LongTest(t)
	r, certificates := startWithoutProbedTenant(t)
	agent := r.RunAgent("--tls", certificates)
	rig.KillAll(r.Processes())
	if a := rig.PostOnce(rig.Deadline(t, rig.Patience), rig.TimestampsURL(agent.Address, 3)); !a.Retryable() {
		t.Fatalf("in the outage, the agent answered %+v", a)
	}
	r.Restart(r.Processes()...)
	r.Operate("get 2")
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Promise)))
}

func TestNewLimitedAgentIsNotReadyWhileEveryServerIsDead(t *testing.T) {
	rig.LongTest(t)
	r, certificates := startWithoutProbedTenant(t)
	rig.KillAll(r.Servers())
	agent := r.StartAgent("--tls", certificates)
	for ctx := rig.Deadline(t, rig.Promise); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if status, _ := getText(agent.Address, "/readyz"); status == http.StatusOK {
			t.Fatal("the agent is ready")
		}
	}
	r.Restart(r.Servers()...)
	r.Must(agent.WaitReady(rig.Deadline(t, rig.Promise)))
}
