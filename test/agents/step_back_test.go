package agents

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Every disk goes back and every server's file is lost, so only the clients remember the advance. The cluster is not the
// rig's, which would fail the test for the cluster's wrong answers.
func TestAgentAndGoClientWithholdTheTimestampsOfALostAdvance(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := cluster.Config{Binary: rig.Binary, Env: rig.Environment, Dir: rig.EvidenceDir(t)}
	r := &rig.Rig{Cluster: assert.Must(cluster.Start(rig.Deadline(t, rig.Patience), config)), T: t}
	defer r.Close()
	r.Operate("init --groups 1 --tenants 2")
	oldDisks := map[string]string{}
	for _, member := range r.Members() {
		oldDisks[rig.LogOf(member)] = rig.ReadFile(t, rig.LogOf(member))
	}
	r.Operate("tenant advance 1 --to %d", uint64(stamp.At(time.Now().Add(time.Hour))))
	agent := r.RunAgent()
	ask := func(tenant uint64) (uint64, string) {
		a := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(agent.Address, tenant))
		return a.First, fmt.Sprintf("%+v", a)
	}
	before, _ := ask(1)
	var clients []*tso.Client
	for _, options := range [][]tso.Option{nil, {tso.WithStreamsOnly()}} {
		client := assert.Must(tso.Dial(t.Context(), r.Store(), options...))
		defer client.Close()
		assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
		clients = append(clients, client)
	}
	r.Must(r.CheckAgents())

	rig.KillAll(r.Processes())
	for path, data := range oldDisks {
		r.Must(os.WriteFile(path, []byte(data), 0o600))
	}
	for _, server := range r.Servers() {
		r.Must(os.RemoveAll(rig.StateDirOf(server)))
	}
	if after := r.RestartWithout(nil, 1); after > before {
		t.Fatalf("the advance was not lost: a new client got %d after %d", after, before)
	}

	for _, client := range clients {
		assert.Must(client.Next(rig.Deadline(t, rig.Promise), 2))
		if got, err := client.Next(rig.Deadline(t, 3*time.Second), 1); !errors.Is(err, tso.ErrWentBack) {
			t.Errorf("after %d, a Go client returned %d, %v", before, got, err)
		}
	}
	if got, answer := ask(2); got == 0 {
		t.Errorf("for another tenant, the agent answered %s", answer)
	}
	if got, answer := ask(1); got != 0 || !strings.Contains(answer, "gone back") {
		t.Errorf("after %d, the agent answered %s", before, answer)
	}
	if _, metrics := getText(agent.Address, "/metrics"); strings.Contains(metrics, "tso_agent_steps_back_total 0") || r.CheckAgents() == nil {
		t.Error("the agent's metrics or its log do not report the step back")
	}
	r.Operate("tenant advance 1 --to %d", before)
	if got, answer := ask(1); got <= before {
		t.Errorf("after a new advance to %d, the agent answered %s", before, answer)
	}
}

func TestThiefsHugeTimestampStopsOnlyItsTenantInTheClientThatTookIt(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	s.Client = assert.Must(tso.Dial(t.Context(), s.Store(), tso.WithCertificates(s.Credentials().Dir())))
	defer s.Client.Close()
	s.ExpectServed(1)
	s.MisleadOnce(func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Issued, First: math.MaxInt64} })
	s.Revoke()
	s.ExpectServed(2)
	if steps := s.Client.Stats().StepsBack; steps != 0 {
		t.Errorf("the client counts %d steps back before any true value of that tenant", steps)
	}
	if got, err := s.Client.Next(rig.Deadline(t, rig.Stall), 1); !errors.Is(err, tso.ErrWentBack) {
		t.Errorf("after the thief's value, the client gave %d, %v", got, err)
	}
	if steps := s.Client.Stats().StepsBack; steps == 0 { // The call asks again and again, and each value counts.
		t.Error("the client counts no step back from the thief's value")
	}
	s.Client = assert.Must(tso.Dial(t.Context(), s.Store(), tso.WithCertificates(s.Credentials().Dir())))
	defer s.Client.Close()
	s.ExpectServed(1)
}

func TestIdleClientRepeatsNoThiefsValueAfterItsRevocation(t *testing.T) {
	rig.LongTest(t)
	s := rig.StealServer(t, cluster.Config{})
	s.Client = s.DialDormant(tso.WithCertificates(s.Credentials().Dir()))
	s.ExpectServed(1)
	s.MisleadOnce(func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Issued, First: math.MaxInt64} })
	s.Revoke()
	time.Sleep(rig.Promise)
	if got, err := s.Client.Recent(rig.Deadline(t, rig.Promise), 1, time.Hour); err != nil || got == math.MaxInt64 {
		t.Errorf("Recent gave %d, %v", got, err)
	}
}
