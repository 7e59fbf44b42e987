package test

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestIdleClientOutlivesEveryMemberAndServerThatItKnew(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It is slow.
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run("init --groups 1 --tenants 1")
	old, servers := r.dial(), r.Servers()
	_, err := old.Next(deadline(t, patience), 1)
	r.must(err)

	for _, p := range r.Members() {
		r.must(r.ReplaceMember(deadline(t, patience), p))
	}
	_, err = r.AddServer(deadline(t, patience))
	r.must(err)
	killAll(servers)

	_, err = r.dial().Next(deadline(t, patience), 1)
	r.must(err)
	if _, err := old.Next(deadline(t, promise), 1); err != nil {
		t.Errorf("a new client is served, and the old one is stranded: %v", err)
	}
}
