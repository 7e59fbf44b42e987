package trust

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"
)

// warnInterval is how often files that cannot be used are logged.
const warnInterval = time.Minute

// reload reads the files again if reloadInterval has passed, and returns the current contents. If the files cannot
// be used, as when they are half replaced, the old contents stay in use.
func (c *Credentials) reload() *contents {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	if c.dir != "" && time.Since(c.loaded) >= reloadInterval && c.reading.TryLock() {
		// Every handshake waits for the read, since the old contents may be hours old. The wait ends reloadInterval after
		// the read began, so a hung disk delays only the first handshakes.
		c.loaded = time.Now()
		wait, done := context.WithTimeout(context.Background(), reloadInterval)
		go c.readAgain(done)
		<-wait.Done()
	}
	return c.current.Load()
}

func (c *Credentials) readAgain(done func()) {
	defer done()
	defer c.reading.Unlock()
	c.readRevokedFile()
	old := c.current.Load()
	files, err := read(c.dir, old)
	if err == nil && files != old {
		err = c.checkRenewal(old, files)
	}
	switch {
	case files == old:
		c.warned = time.Time{}
	case err == nil:
		files.tenantsChanged = old.tenantsChanged || !slices.Equal(old.self.Tenants, files.self.Tenants)
		c.current.Store(files)
		c.warned = time.Time{}
	case time.Since(c.warned) >= warnInterval:
		c.warned = time.Now()
		cmp.Or(c.log, slog.Default()).Warn("cannot reload the certificates; keeping the old ones", "dir", c.dir, "reason", err, "expires", old.expires())
	}
}

// checkRenewal returns why new files must not replace the old: others would refuse them, and still accept the old.
func (c *Credentials) checkRenewal(old, renewed *contents) error {
	was, now := old.self, renewed.self
	if was.Role.In(Process) && (now.Role != was.Role || now.Name != was.Name) {
		return fmt.Errorf("%s is the certificate of %v, but this process is %v", CertificateFile, now, was)
	}
	if c.checkOwn(old) != nil { // Nothing can be lost. A client's own authority need not even be in its AuthorityFile.
		return nil
	}
	host, _, _ := net.SplitHostPort(was.Name)
	namesHost := func(files *contents) bool { return files.config.Certificates[0].Leaf.VerifyHostname(host) == nil }
	switch {
	case was.Role.In(Client|Operator) && !now.Role.In(Client|Operator):
		return fmt.Errorf("%s is the certificate of %v, and not a client's or an operator's", CertificateFile, now)
	case was.Role.In(Process) && namesHost(old) && !namesHost(renewed):
		return fmt.Errorf("%s no longer has %s as a DNS or IP name, which HTTP, gRPC and PD clients check", CertificateFile, host)
	}
	return c.checkOwn(renewed)
}

// checkOwn returns why others would refuse a certificate, if they trust the same authorities.
func (c *Credentials) checkOwn(files *contents) error {
	id, err := identityIn(files.config)
	if err == nil && c.Revoked.Covers(id) {
		return ErrRevoked
	}
	return err
}
