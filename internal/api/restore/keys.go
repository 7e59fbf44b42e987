package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/report"
)

// checkKeys refuses a restore whose revoked keys would leave nobody able to repair the new cluster, as the store refuses such a
// revocation. Machines that are set up from old copies can have keys that the old cluster has since revoked.
func checkKeys(ctx context.Context, own *trust.Credentials, revoked []ids.RevokedKey, members []report.Member) error {
	if own == nil || len(revoked) == 0 {
		return nil
	}
	isRevoked := func(id trust.Identity) bool {
		return slices.ContainsFunc(revoked, func(k ids.RevokedKey) bool { return id.DependsOn(k.Key) })
	}
	if self, err := own.Self(); err == nil && isRevoked(self) {
		return errors.New("nothing was restored, since the backup revokes your own certificate; make another with `tso cert --operator`")
	}
	ctx, cancel := context.WithTimeout(ctx, dial.HandshakeTimeout)
	defer cancel()
	var dials sync.WaitGroup
	shown, errs := make([]trust.Identity, len(members)), make([]error, len(members))
	for i, m := range members {
		dials.Go(func() { shown[i], errs[i] = own.Handshake(ctx, string(m.Address)) })
	}
	dials.Wait()
	var lost []ids.Address
	left := 0
	for i, m := range members {
		switch {
		case errs[i] == nil && isRevoked(shown[i]):
			lost = append(lost, m.Address)
		case m.Reachable:
			left++
		}
	}
	if len(lost) > 0 && !quorum.Of(len(members)).ReachedBy(left) {
		return fmt.Errorf("nothing was restored, since the backup revokes the certificates of %s, and the store would have no majority\n"+
			"give those members new certificates, and the latest revoked.crt", report.Abridge(lost))
	}
	return nil
}
