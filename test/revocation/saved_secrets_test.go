package revocation

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func secretsOf(member *cluster.Process) string { return filepath.Join(member.DataDir, "secrets") }

// savedTicket returns a ticket that servers accept, once every member has saved its secret.
func savedTicket(r *rig.Rig) (issued ticket.Issued) {
	rig.Eventually(r.T, "servers accept a ticket", func() bool {
		return rig.FetchJSON(cluster.HTTPTransport(r.Credentials(), trust.Store), r.Store()[0], ticket.TicketsPath, &issued) && r.ByTicket(issued)()
	})
	for _, member := range r.Members() {
		key := r.Steal(rig.CertificatesOf(member))
		rig.Eventually(r.T, "a member has saved the ticket's secret", func() bool {
			file, _ := os.ReadFile(secretsOf(member))
			keyring := ticket.NewKeyring(trust.Store, ticket.DefaultLife, new(trust.Revocations))
			keyring.SetSeed(key.Seed)
			r.Must(keyring.SetSaved(file))
			keyring.Restore(time.Now())
			return slices.ContainsFunc(assert.Must(keyring.Share(trust.Identity{})).Secrets, isSecretOf(issued))
		})
	}
	return issued
}

func isSecretOf(issued ticket.Issued) func(ticket.Secret) bool {
	return func(s ticket.Secret) bool { return uint64(s.ID) == binary.BigEndian.Uint64(issued.Ticket) }
}

func TestTicketOutlastsARestartOfEveryProcess(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	issued := savedTicket(r)
	for range 2 {
		rig.KillAll(r.Processes())
		r.Restart(r.Processes()...)
		rig.Eventually(t, "servers accept the old ticket", r.ByTicket(issued))
	}
}

func TestClientsComeBackThoughARestartHasLostTheSecrets(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true, Config: rig.Secure})
	r.Outage(func() {
		rig.KillAll(r.Processes())
		for _, member := range r.Members() {
			r.Must(os.RemoveAll(secretsOf(member)))
		}
		for _, p := range r.Processes() {
			r.Must(p.Start())
		}
	})
}

// Every member's file is from before the revocation, and so is all of one member's disk. The servers remember nothing.
func TestOldDiskRevivesNoRetiredSecret(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	issued, old, disk := savedTicket(r), r.Members()[0], t.TempDir()
	old.Kill()
	r.Must(os.CopyFS(disk, os.DirFS(old.DataDir)))
	r.Restart(old)
	files := map[string][]byte{}
	for _, member := range r.Members() {
		files[secretsOf(member)] = assert.Must(os.ReadFile(secretsOf(member)))
	}
	r.Operate("cert revoke %s", rig.CertificateIn(assert.Must(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"}))))

	rig.KillAll(r.Processes())
	rig.WithholdRevokedFiles(r.Cluster)
	r.Must(os.RemoveAll(old.DataDir))
	r.Must(os.CopyFS(old.DataDir, os.DirFS(disk)))
	for path, file := range files {
		r.Must(os.WriteFile(path, file, 0o600))
	}
	for _, server := range r.Servers() {
		r.Must(os.RemoveAll(rig.StateDirOf(server)))
	}
	r.Restart(r.Processes()...)

	r.ServesAll()
	secrets := r.Secrets(r.Steal(rig.CertificatesOf(old)))
	if len(secrets) == 0 || slices.ContainsFunc(secrets, isSecretOf(issued)) || r.LongestReply(issued) > 0 {
		t.Errorf("a process has the retired secret again, or the members share none: they share %d", len(secrets))
	}
}
