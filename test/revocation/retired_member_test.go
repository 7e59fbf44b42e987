package revocation

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/test/rig"
)

// Of the client's addresses only one answers. That member truly names the others, and the client then hears that it is revoked.
// The servers are paused until then, so that the client has returned no value.
func TestUnservedClientKeepsTheLiveMembersWhenItsFirstIsRevoked(t *testing.T) {
	rig.LongTest(t)
	r, member, key, dir := stealMember(t)
	list := wire.Reply{Verdict: wire.Redirected, Cluster: r.OwnCluster(), Membership: 1, Route: wire.Route{Seen: rig.EndOfTime}}
	for _, p := range rig.Without(r.Members(), member) {
		list.Route.Members = append(list.Route.Members, ids.Address(p.Address))
	}
	_, retired := rig.AnswerStreamsAt(t, key, member.Address, func(wire.Request) wire.Reply { return list })
	for _, p := range r.Servers() {
		p.Pause()
	}
	log := assert.Must(os.Create(filepath.Join(t.TempDir(), "client.log")))
	defer log.Close()
	client, err := tso.Dial(t.Context(), []string{member.Address},
		tso.WithCertificates(dir), tso.WithStreamsOnly(), tso.WithLogger(slog.New(slog.NewTextHandler(log, nil))))
	r.Must(err)
	defer client.Close()
	go client.Next(t.Context(), 1)
	rig.Eventually(t, "the client starts over", func() bool {
		return strings.Contains(string(assert.Must(os.ReadFile(log.Name()))), "forgotten its routes")
	})
	retired.Stop()
	for _, p := range r.Servers() {
		p.Resume()
	}
	r.Get(1)
	if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
		t.Errorf("a new client is served, and the old one is stranded: %v", err)
	}
}
