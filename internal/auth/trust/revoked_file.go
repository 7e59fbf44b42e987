package trust

import (
	"cmp"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// revokedFile notices when a directory's RevokedFile changes.
type revokedFile struct {
	take atomic.Pointer[func([]Certificate)]

	reading sync.Mutex  // Held by the read under way, which may hang. It guards the rest.
	taken   fs.FileInfo // Of the file that was last passed to take.
	warned  time.Time
}

// OnRevokedFile sets the function that is given the certificates in the RevokedFile whenever that is found to have changed.
func (c *Credentials) OnRevokedFile(take func([]Certificate)) { c.revokedFile.take.Store(&take) }

// CheckRevokedFile looks for such a change, in the background. Every handshake does so too, but a party may go for hours without one.
func (c *Credentials) CheckRevokedFile() {
	if c.Dir() != "" {
		go c.readRevokedFile()
	}
}

func (c *Credentials) readRevokedFile() {
	f := &c.revokedFile
	take := f.take.Load()
	if take == nil || !f.reading.TryLock() {
		return
	}
	defer f.reading.Unlock()
	path, log := filepath.Join(c.dir, RevokedFile), cmp.Or(c.log, slog.Default())
	found, err := os.Stat(path)
	if err != nil || os.SameFile(f.taken, found) && f.taken.Size() == found.Size() && f.taken.ModTime().Equal(found.ModTime()) {
		return
	}
	revoked, err := ReadCertificates(path)
	if err != nil {
		if time.Since(f.warned) >= warnInterval {
			f.warned = time.Now()
			log.Warn("cannot reload the revoked certificates; keeping the old ones", "reason", err)
		}
		return
	}
	// Nothing undoes a revocation. So a whole tls.crt that is appended by mistake, with its authority, must not stop a running cluster.
	self, _ := identityIn(c.current.Load().config)
	(*take)(slices.DeleteFunc(revoked, func(listed Certificate) bool {
		needed := self.DependsOn(listed.Key)
		if needed {
			log.Warn("ignoring a revoked certificate until the next start, since the certificate in use depends on it", "file", path, "key", listed.Key)
		}
		return needed
	}))
	f.taken = found
}
