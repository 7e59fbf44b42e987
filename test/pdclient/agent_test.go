package pdclient

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// addAgent makes every later client take an agent for its PD.
func (r *rig) addAgent() (agent *cluster.Process) {
	agent, err := r.AddAgent(r.within(patience))
	r.must(err)
	r.agent = []string{agent.Address}
	return agent
}

// The cluster uses TLS, and only the agent has a certificate.
func TestThroughAnAgentNoFaultOfTheClusterCostsTiKVsClientAnError(t *testing.T) {
	r := startIdle(t, cluster.Config{Secure: true})
	agent := r.addAgent()
	r.load()

	r.must(r.Disturb(r.within(2*patience), func(after string) { r.step(after, func() {}) }))
	if failed := r.failures.Load(); failed > 0 {
		t.Errorf("%d calls failed", failed)
	}
	r.step("a restart of the agent", func() {
		agent.Kill()
		r.must(agent.Start())
	})
}

func TestAnAgentIsTheWholePD(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	agent := r.addAgent()
	client := r.dial(1)
	members, err := client.GetAllMembers(r.within(promise))
	if err != nil || len(members) != 1 || members[0].Name != agent.Address || client.GetLeaderURL() != "http://"+agent.Address {
		t.Errorf("the members are %v, %v, and the leader is %s; want only the agent", members, err, client.GetLeaderURL())
	}
	if id := fmt.Sprintf("%016x", client.GetClusterID(r.within(promise))); !strings.Contains(r.run("status --json"), id) {
		t.Errorf("the cluster's ID is not %s", id)
	}
	r.failsAllBut(t, client, answerable...)

	byName := r.wrap(pd.NewClientWithAPIContext(r.within(patience), pd.NewAPIContextV2(strconv.Itoa(tenants)), r.agent, pd.SecurityOption{}, safepd.Announce()))
	defer byName.Close()
	r.must(r.ask(r.within(promise), byName, 0, tenants))

	if _, _, err := r.dial(99).GetTS(r.within(promise)); err == nil || !strings.Contains(err.Error(), "there is no tenant 99") {
		t.Errorf("an unknown keyspace got %v", err)
	}
}
