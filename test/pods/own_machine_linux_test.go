package pods

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// The members' IPs are this machine's, so they can reach loopback. The brackets are part of the server's name.
func TestAServerOnLoopbackServesMembersOfItsOwnMachine(t *testing.T) {
	longTest(t)
	r := start(t, false)
	if r == nil {
		return
	}
	const name = "[127.0.0.1]:7101"
	p := &cluster.Process{Name: "near", Address: "127.0.0.1:7101", LogPath: "near.log", Binary: r.binary, Env: []string{"GODEBUG=netdns=go"}}
	p.Args = []string{"serve", "--listen", name, "--store", strings.Join(addresses(members), ","), "--data", t.TempDir()}
	assert.NoError(p.Start())
	defer p.Kill()
	if err := p.WaitReady(r.within(patience)); err != nil {
		t.Fatal(err)
	}
	if said := r.operate("group", "handover", "1", "--to", name); !strings.Contains(said, name) {
		t.Errorf("the handover printed %q", said)
	}
	r.servesAll()
}
