package rig

import (
	"net/http"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

func (r *Rig) RunAgent(flags ...string) *cluster.Process {
	r.T.Helper()
	p, err := r.AddAgent(Deadline(r.T, Patience), flags...)
	r.Must(err)
	return p
}

// StartAgent does not wait until the agent is ready.
func (r *Rig) StartAgent(flags ...string) *cluster.Process {
	r.T.Helper()
	p := assert.Must(r.NewAgent(flags...))
	r.Must(p.Start())
	AwaitLog(r.T, p, "agent started")
	return p
}

// AskAgent makes one HTTP request, with no retry.
func (r *Rig) AskAgent(agent *cluster.Process, tenant uint64) answer {
	sent := bench.Now()
	a := PostOnce(Deadline(r.T, Promise), TimestampsURL(agent.Address, tenant))
	if a.Status == http.StatusOK {
		r.RecordHTTP(tenant, sent, a)
	}
	return a
}
