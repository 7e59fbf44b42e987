package cli

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/address"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// revocation is one run of `tso cert revoke`.
type revocation struct {
	dir    string
	dryRun bool

	register trust.Register // Empty if none was found.
	issued   []trust.Certificate
}

func certRevoke() *cobra.Command {
	var r revocation
	cmd := &cobra.Command{
		Use:   "revoke NAME|KEY-ID|FILE",
		Short: "Make the cluster refuse a certificate, its connections and its tickets",
		Long: `Revoke makes every process refuse a key within 10 seconds. Nothing can undo it.

A NAME revokes every key that was issued under that name, the newest too. A KEY-ID, as tso cert list
shows it, revokes one. So does a FILE, which is a tls.crt or an authority's certificate; but a FILE
is refused while an earlier key of the same name is unrevoked. To keep a holder running, give it a
new certificate first, and revoke the old key by its ID.

The key is also added to revoked.crt, in the holders' directories under --dir. Copy that file to
every member and server, so that each refuses the key from its next start, even if the store has
lost its disks. If the key is a member's or an authority's, copy it to clients and operators too.`,
		Example: `  tso cert revoke billing --tls certs/operator-alice
  tso cert revoke 5c1f0e7a93b2d846 --tls certs/operator-alice
  tso cert revoke certs/client-billing/tls.crt --tls certs/operator-alice`,
	}
	cmd.Flags().StringVar(&r.dir, "dir", "", "where tso cert put the certificates (default: around --tls or FILE, or else certs)")
	// A dry run shows whether the revocation would be taken; there is nothing to measure. It is off because it revokes
	// nothing. Turn it on to check a name first, since a revocation is for good. See journal/decisions/revocation.md.
	cmd.Flags().BoolVar(&r.dryRun, "dry-run", false, "check the revocation, but change nothing")
	return operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		return r.run(ctx, store, address.Trim(args[0]), cmd.ErrOrStderr())
	})
}

func (r revocation) run(ctx context.Context, store admin.Client, what string, advice io.Writer) (result, error) {
	if err := r.findRegister(store.Credentials, what); err != nil {
		return result{}, err
	}
	chosen, err := r.choose(what)
	if err != nil {
		return result{}, err
	}
	confirmed, err := r.revoke(ctx, store, chosen)
	if err := errors.Join(err, r.record(ctx, confirmed)); err != nil {
		return result{}, fmt.Errorf("%w%s", err, howToRepeat(what, chosen))
	}
	var lines, keys []string
	for _, c := range confirmed {
		lines, keys = append(lines, fmt.Sprintf("revoked the key %v of %v", c.Key, c.Identity)), append(keys, c.Key.String())
	}
	switch {
	case r.dryRun:
		return planned(strings.Join(lines, "; "), nil), nil
	case r.register == "":
		// The file may also hold intermediate authorities, and appending those would revoke every holder.
		only := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: chosen[0].X509.Raw})
		fmt.Fprintf(advice, "No list of issued certificates could be read (see --dir), so any other key of %v STILL WORKS.\n"+
			"Append this certificate, and no other, to %s in each member's and server's --tls directory, so that the revocation outlives restarts and lost disks:\n%s",
			chosen[0].Identity, trust.RevokedFile, only)
	default:
		fmt.Fprintf(advice, "Copy %s to each member's and server's --tls directory, so that the revocation outlives restarts and lost disks.\n", filepath.Join(string(r.register), trust.RevokedFile))
	}
	return result{strings.Join(lines, "\n"), map[string]any{"done": true, "keys": keys}}, nil
}

// howToRepeat warns against repeating a name, since that would also revoke any key that is issued in between.
func howToRepeat(what string, chosen []trust.Certificate) string {
	if what != chosen[0].Name && what != chosen[0].DirName() {
		return ""
	}
	var keys []string
	for _, c := range chosen {
		keys = append(keys, c.Key.String())
	}
	return "\nthe name would revoke a new key too, so to repeat the command, run it once with each of these key IDs: " + strings.Join(keys, " ")
}

// revoke has the store revoke each key until one fails, and returns those that it confirmed. The newest goes first. Any
// may be the one in use, so a dry run of them all finds a refusal before anything has changed.
func (r revocation) revoke(ctx context.Context, store admin.Client, chosen []trust.Certificate) (confirmed []trust.Certificate, _ error) {
	if len(chosen) > 1 && !r.dryRun {
		if _, err := (revocation{dryRun: true}).revoke(ctx, store, chosen); err != nil {
			return nil, err
		}
	}
	for _, c := range slices.Backward(chosen) {
		operation := &tsov1.ChangeRequest_RevokeCertificate{RevokeCertificate: &tsov1.RevokeCertificate{Der: c.X509.Raw}}
		if _, err := store.Change(ctx, &tsov1.ChangeRequest{Operation: operation, DryRun: r.dryRun}); err != nil {
			return confirmed, fmt.Errorf("the key %v of %v: %w", c.Key, c.Identity, err)
		}
		confirmed = append(confirmed, c)
	}
	return confirmed, nil
}

// record adds revocations to the register. It comes after the store has confirmed them, since the store refuses one that
// would lock the operator out, and since another command may hold the register for long.
func (r revocation) record(ctx context.Context, confirmed []trust.Certificate) error {
	if len(confirmed) == 0 || r.dryRun || r.register == "" {
		return nil
	}
	err := changeRegister(ctx, string(r.register), func() error { return r.register.AddRevoked(confirmed...) })
	if err != nil {
		return fmt.Errorf("the cluster now refuses %d key(s) of %v, but recording that failed: %w\nmend that, and repeat the command", len(confirmed), confirmed[0].Identity, err)
	}
	return nil
}

// findRegister looks for the register that lists the operator's own certificate. Any other may be of another cluster,
// where the same names have other keys.
func (r *revocation) findRegister(operator *trust.Credentials, file string) error {
	if operator == nil {
		return nil
	}
	self, err := operator.Self()
	if err != nil {
		return fmt.Errorf("--tls %s: %w", operator.Dir(), err)
	}
	places := []string{filepath.Join(operator.Dir(), ".."), filepath.Join(file, "..", ".."), defaultCertDir}
	if r.dir != "" {
		places = []string{r.dir}
	}
	for _, dir := range places {
		issued, err := trust.Register(dir).Issued()
		if err != nil && r.dir != "" { // A guess that cannot be read must not hold up an urgent revocation by FILE.
			return err
		}
		if err == nil && slices.ContainsFunc(issued, func(c trust.Certificate) bool { return c.Key == self.Key }) {
			r.register, r.issued = trust.Register(dir), issued
			return nil
		}
	}
	if r.dir != "" {
		return fmt.Errorf("--dir %s did not issue the certificate in --tls, so it may be another cluster's", r.dir)
	}
	return nil
}

// choose returns the certificates that the command's argument means, the oldest first.
func (r revocation) choose(what string) ([]trust.Certificate, error) {
	if info, err := os.Stat(what); err == nil && !info.IsDir() {
		c, err := r.chooseFile(what)
		return []trust.Certificate{c}, err
	}
	if r.register == "" {
		return nil, fmt.Errorf("there is no file %s, and no list of issued certificates to look it up in\ngive --tls, and name tso cert's directory with --dir", what)
	}
	var chosen []trust.Certificate
	for _, c := range r.issued {
		if what != c.Name && what != c.DirName() && what != c.Key.String() {
			continue
		}
		if chosen != nil && chosen[0].Role != c.Role {
			return nil, fmt.Errorf("%s has two roles; say %s or %s", what, chosen[0].DirName(), c.DirName())
		}
		chosen = append(chosen, c)
	}
	if chosen == nil {
		return nil, fmt.Errorf("%s is no file, and no name or key ID in `tso cert list --dir %s`", what, r.register)
	}
	return chosen, nil
}

// chooseFile returns the certificate in a file. A renewal overwrites the file, so the operator may mean a key that the
// file held before. chooseFile therefore fails if such a key can still do harm.
func (r revocation) chooseFile(path string) (none trust.Certificate, _ error) {
	all, err := trust.ReadCertificates(path)
	if err != nil {
		return none, err
	}
	// A holder's certificate may be followed by its intermediate authorities.
	isHolders := func(c trust.Certificate) bool { return c.Role != trust.Issuer }
	if len(all) == 0 || len(all) > 1 && (!isHolders(all[0]) || slices.ContainsFunc(all[1:], isHolders)) {
		return none, fmt.Errorf("%s holds %d certificates; name a file that holds only the one to revoke", path, len(all))
	}
	c := all[0]
	var earlier []string
	for _, other := range r.issued {
		if other.Key == c.Key {
			break
		}
		if other.DirName() == c.DirName() && !other.Revoked && ticket.RevocationOf(other.Identity).Until > time.Now().UnixMilli() {
			earlier = append(earlier, other.Key.String())
		}
	}
	if earlier != nil {
		return none, fmt.Errorf("nothing was revoked: %s holds the key %v, but %v also has earlier keys, which would go on working: %s\n"+
			"revoke one key with `tso cert revoke KEY-ID`, or all with `tso cert revoke %s`", path, c.Key, c.Identity, strings.Join(earlier, ", "), c.DirName())
	}
	return c, nil
}
