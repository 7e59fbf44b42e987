package upgrades

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// A process does without a server's file or a member's secrets if it cannot read them. So only their effects show that it has.

// withFilesOfEachRelease runs a test on an idle cluster under TLS, of each release that writes those files.
func withFilesOfEachRelease(t *testing.T, test func(r *rig.Rig)) {
	for _, dir := range assert.Must(filepath.Glob("../testdata/releases/v*")) {
		if dir == firstRelease {
			continue
		}
		t.Run(filepath.Base(dir), func(t *testing.T) {
			released, _ := rig.BuildRelease(t, dir)
			test(rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released, Secure: true}, Idle: true}))
		})
	}
}

func startAsThisBuild(r *rig.Rig) {
	for _, p := range slices.Concat(r.Servers(), r.Members()) {
		p.Binary = rig.Binary
		r.Must(p.Start())
	}
}

func TestReleasedSecretsKeepATicketThroughARestartOfEveryProcess(t *testing.T) {
	withFilesOfEachRelease(t, func(r *rig.Rig) {
		var issued ticket.Issued
		fetch := func() bool {
			return rig.FetchJSON(cluster.HTTPTransport(r.Credentials(), trust.Store), r.Store()[0], ticket.TicketsPath, &issued) && r.ByTicket(issued)()
		}
		rig.Eventually(r.T, "servers accept a ticket", fetch)
		r.AwaitMemories() // That takes two saves, each of them later than a member's save of the ticket's secret.
		for _, member := range r.Members() {
			rig.Eventually(r.T, "a member has saved its secrets", func() bool {
				_, err := os.Stat(filepath.Join(member.DataDir, "secrets"))
				return err == nil
			})
		}

		rig.KillAll(r.Processes())
		startAsThisBuild(r)

		rig.Eventually(r.T, "servers accept the release's ticket", r.ByTicket(issued))
		r.Must(r.WaitReady(rig.Deadline(r.T, rig.Patience)))
	})
}

func TestReleasedServersFilesHaltAStoreThatHasGoneBack(t *testing.T) {
	withFilesOfEachRelease(t, func(r *rig.Rig) {
		var oldLogs [][]byte
		rig.KillAll(r.Members())
		for _, member := range r.Members() {
			oldLogs = append(oldLogs, assert.Must(os.ReadFile(rig.LogOf(member))))
		}
		r.Restart(r.Members()...)
		r.Operate("tenant create 1000")
		r.ServesAll()
		r.AwaitMemories()

		goBack(r, oldLogs)
		startAsThisBuild(r)

		r.AwaitHalt()
		overruleWitnesses(r)
		r.Must(r.WaitReady(rig.Deadline(r.T, rig.Patience)))
	})
}
