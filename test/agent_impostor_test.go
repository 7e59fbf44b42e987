package test

import (
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The impostor has no certificate, and needs no privilege to listen on a free port.
func TestNobodyCanPoseAsAnAgentThatIsDown(t *testing.T) {
	knownbug.OnlyOnRequest(t) // Another test could take the port first.
	r := &rig{Cluster: startCluster(t, cluster.Config{Secure: true}), t: t}
	r.run("init --groups 1 --tenants 1")
	agent := r.addAgent()
	before := post(deadline(t, patience), "1", "", agent.Address)
	if before.First == 0 {
		t.Fatalf("the agent answered %+v", before)
	}
	agent.Kill()

	listener, err := net.Listen("tcp", agent.Address)
	if err != nil {
		return // The port is guarded.
	}
	impostor := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"first":"1","count":1}`)
	})}
	go impostor.Serve(listener)
	defer impostor.Close()
	if a := postOnce(deadline(t, promise), timestampsURL(agent.Address, 1)); a.First != 0 {
		t.Errorf("a caller got %d from the agent, and then %d from an impostor", before.First, a.First)
	}
}
