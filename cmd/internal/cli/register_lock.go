package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// lockRetry is how often a command tries for a lock that another holds. A blocking call would ignore Ctrl-C and --timeout.
const lockRetry = 10 * time.Millisecond

// changeRegister runs change while no other command changes the directory of certificates. Two at once could each make
// an authority, pair one's key with the other's certificate, or overwrite a holder's revoked.crt with an older list.
func changeRegister(ctx context.Context, dir string, change func() error) error {
	lock, err := os.Open(filepath.Clean(dir)) // The paths of the files in it are cleaned too.
	if err != nil {
		return err
	}
	defer lock.Close()
	for {
		err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		switch {
		case err == nil:
			return errors.Join(trust.Register(dir).RemoveLeftovers(), change())
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return fmt.Errorf("cannot lock %s: %w", dir, err)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("another `tso cert` command is still changing %s", dir)
		case <-time.After(lockRetry):
		}
	}
}
