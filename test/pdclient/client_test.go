package pdclient

import (
	"strconv"
	"testing"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
)

func TestTransfersCostTiKVsClientNotOneError(t *testing.T) {
	r := start(t)

	r.pushAhead(1)
	r.step("a move", func() { r.run("tenant move 1 --to 2") })
	r.pushAhead(2)
	r.step("a split", func() { r.run("group split 2 --tenants 1,5") })
	r.pushAhead(1)
	r.step("a merge", func() { r.run("group merge 4 --into 3") })
	r.step("a drain", func() { r.run("server drain %s", r.primary(1).Address) })

	if failed := r.failures.Load(); failed > 0 {
		t.Errorf("%d calls failed; a server should relay for a tenant that has left it", failed)
	}
}

func TestTiKVsClientRidesOutFailovers(t *testing.T) {
	r := start(t)

	r.pushAhead(1)
	victim := r.primary(1)
	r.step("a primary's death", victim.Kill)
	r.restart(victim)

	r.pushAhead(1)
	victim = r.primary(1)
	r.step("a primary's stall", victim.Pause)
	r.step("its waking", victim.Resume)
	r.restart()

	victim = r.primary(1)
	r.step("a primary's orderly stop", func() {
		_, err := victim.Terminate(r.within(patience))
		r.must(err)
	})
	r.restart(victim)

	// Clients take their questions to the member with the lowest address.
	victim = r.primary(1)
	r.step("the death of a store member and a primary", func() {
		r.firstMember().Kill()
		victim.Kill()
	})
}

func TestAKeyspacesNameIsItsTenantsID(t *testing.T) {
	r := start(t)
	const tenant = 2
	r.pushAhead(tenant)
	client, err := pd.NewClientWithAPIContext(r.within(patience), pd.NewAPIContextV2(strconv.Itoa(tenant)), r.Store(), pd.SecurityOption{})
	r.must(err)
	defer client.Close()

	r.must(r.ask(r.within(promise), client, 0, tenant))
}

func TestAnUnknownKeyspaceIsServedByNoOtherGroup(t *testing.T) {
	r := start(t)
	client, err := pd.NewClientWithKeyspace(r.within(patience), tenants+1, r.Store(), pd.SecurityOption{}, opt.WithMaxErrorRetry(1))
	if err == nil {
		_, _, err = client.GetTS(r.within(promise)) // Its context ends it: Close panics in a client that found no group.
	}
	if err == nil {
		t.Error("a tenant that does not exist got a timestamp")
	}
}
