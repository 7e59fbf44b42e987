package member

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// secretsFile, in a member's data directory, holds the tickets' secrets, encrypted. Its loss costs only handshakes.
	secretsFile = "secrets"
	// renewalInterval is how often a member looks for a new certificate, which changes that file and its exchanges.
	renewalInterval = time.Second
	// listInterval is how often a member lists the servers that may shake new clients' hands.
	listInterval = 50 * time.Millisecond
)

// ticketing is a member's state for saving secrets, and for sharing handshakes with servers. It is guarded by the core's lock.
type ticketing struct {
	path     string // Of secretsFile. Empty if the file must be left alone.
	began    bool
	listedAt clock.Instant
}

// loadSecrets gives the keyring the file that the member's last run saved.
func (n *Node) loadSecrets(dir string) {
	if n.Keyring == nil {
		return
	}
	path := filepath.Join(dir, secretsFile)
	file, err := os.ReadFile(path)
	if err == nil {
		err = n.Keyring.SetSaved(file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("cannot read the tickets' secrets, and will not save them; delete the file, and restart this member", "file", path, "reason", err)
		return
	}
	n.ticketing.path = path
}

// tendTickets runs under the core's lock at every tick.
func (n *Node) tendTickets(now clock.Instant) {
	if n.Keyring == nil || n.member.Outsider() { // Nobody follows an outsider, so no server would learn its secrets.
		return
	}
	n.Keyring.PrepareSecret(time.Now())
	t := &n.ticketing
	if n.member.Catalog().Cluster == 0 || !t.listedAt.TryReset(listInterval, now) {
		return
	}
	if !t.began {
		t.began = true
		go n.shareChain(n.Running)
		go n.saveSecrets(n.Running, t.path)
	}
	var heard []ids.Address
	for address, s := range n.member.Catalog().Servers {
		if s.State == view.Live && n.member.Hears(now, address) {
			heard = append(heard, address)
		}
	}
	n.Endpoint.Desk().SetServers(heard)
}

// shareChain keeps the member's present certificate in its keyring, until ctx ends.
func (n *Node) shareChain(ctx context.Context) {
	for running := true; running; running = dial.Sleep(ctx, renewalInterval) {
		n.Keyring.SetChain(n.self, n.Network.Credentials.Chain())
	}
}

// saveSecrets keeps a file up to date, until ctx ends. Nothing waits for it.
func (n *Node) saveSecrets(ctx context.Context, path string) {
	latest, _ := os.ReadFile(path)
	write := func(file []byte) error {
		latest = file
		return overwrite(path, file)
	}
	for failing := false; path != "" && ctx.Err() == nil; {
		changed, err := n.Keyring.SaveIfChanged(write)
		if found, _ := os.ReadFile(path); err == nil && len(latest) > 0 && len(found) == 0 && n.saving() {
			err = write(latest) // Something has deleted it. Other contents may be another member's.
		}
		if err != nil && !failing {
			n.Log.Warn("cannot save the tickets' secrets; this member will keep trying", "reason", err)
		}
		failing = err != nil
		select {
		case <-changed:
		case <-time.After(renewalInterval):
		case <-ctx.Done():
		}
	}
}

// saving reports whether the member's saves succeed, and so whether the data directory is still its own.
func (n *Node) saving() (ok bool) {
	n.Do(func(clock.Instant) { ok = n.member.Saving() == nil })
	return ok
}

// overwrite writes a file in the room that it has, so that it works on a full volume. A power cut may leave the file damaged.
func overwrite(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(path)))
}
