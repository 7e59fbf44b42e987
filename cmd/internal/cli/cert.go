package cli

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/tso/internal/auth/trust"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

type certOptions struct {
	dir                                           string
	members, aliases, servers, clients, operators []string
	life                                          time.Duration
}

func init() {
	var o certOptions
	cmd := &cobra.Command{
		Use:   "cert",
		Short: "Make an authority, and certificates for processes, clients and operators",
		Long: `Make certificates, each in a directory of its own to copy to its holder and name with --tls.

The first run makes an authority too. Later runs use it again, to add holders or to renew
them: a running process or client picks up the new files by itself. Keep the directory
"authority" off the cluster's machines. docs/security.md says how to use another authority.`,
		Example: `  tso cert --members 10.0.0.1:7001,10.0.0.2:7001,10.0.0.3:7001 --servers 10.0.1.1:7101,10.0.1.2:7101 --operator alice
  tso cert --client billing=7,100-199 --client reports     # billing may ask only for those tenants
  tso status --tls certs/operator-alice`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.dir, "dir", "certs", "where the authority is, and the certificates go")
	flags.StringSliceVar(&o.members, "members", nil, "store members, by the addresses that they advertise")
	flags.StringSliceVar(&o.aliases, "aliases", nil, "other host names that those members are reached by, such as a load balancer's")
	flags.StringSliceVar(&o.servers, "servers", nil, "timestamp servers, by the addresses that they advertise")
	flags.StringArrayVar(&o.clients, "client", nil, "a client's `NAME[=TENANTS]`; may be repeated")
	flags.StringArrayVar(&o.operators, "operator", nil, "an operator's `NAME`; may be repeated")
	flags.DurationVar(&o.life, "life", trust.DefaultLife, "how long the certificates last")
	cmd.MarkFlagsOneRequired("members", "servers", "client", "operator")
	cmd.AddCommand(revokeCommand())
	root.AddCommand(cmd)
}

func revokeCommand() *cobra.Command {
	return change(&cobra.Command{
		Use:   "revoke FILE",
		Short: "Make the cluster refuse a certificate, its connections and its tickets",
		Long: `Revoke makes every process refuse the key in a certificate within 10 seconds, and after any restart.
FILE is a tls.crt, or an authority's certificate. Nothing can undo a revocation.

Revoking a server, a store member or an authority also retires the secrets that tickets are made from.
Clients get new tickets by themselves. To keep the holder running, give it a new certificate first:
copy the old tls.crt, run tso cert again, and revoke the copy.`,
		Example: `  tso cert revoke certs/client-billing/tls.crt --tls certs/operator-alice`,
		Args:    cobra.ExactArgs(1),
	}, func(req *tsov1.ChangeRequest, args []string) (string, error) {
		certificate, holder, err := readCertificate(args[0])
		if err != nil {
			return "", fmt.Errorf("%s: %w", args[0], err)
		}
		req.Operation = &tsov1.ChangeRequest_RevokeCertificate{RevokeCertificate: &tsov1.RevokeCertificate{Der: certificate.Raw}}
		return fmt.Sprintf("revoked the key %v of %v", holder.Key, holder), nil
	})
}

// readCertificate returns the first certificate in a PEM file. Those after it are its intermediate authorities.
func readCertificate(path string) (*x509.Certificate, trust.Identity, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, trust.Identity{}, err
	}
	block, rest := pem.Decode(file)
	if block == nil || block.Type != "CERTIFICATE" {
		return nil, trust.Identity{}, fmt.Errorf("this is not a certificate in PEM; name a %s", trust.CertificateFile)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, trust.Identity{}, err
	}
	if next, _ := pem.Decode(rest); certificate.IsCA && next != nil {
		return nil, trust.Identity{}, errors.New("the file holds several authorities; name a file that holds only the one to revoke")
	}
	holder, err := trust.Describe(certificate)
	return certificate, holder, err
}

func (o certOptions) identities() (all []trust.Identity, err error) {
	add := func(role trust.Role, names []string) {
		for _, name := range names {
			all = append(all, trust.Identity{Role: role, Name: name, Expires: time.Now().Add(o.life)})
		}
	}
	add(trust.Store, o.members)
	add(trust.Server, o.servers)
	add(trust.Operator, o.operators)
	for _, client := range o.clients {
		name, tenants, limited := strings.Cut(client, "=")
		add(trust.Client, []string{name})
		if limited {
			all[len(all)-1].Tenants, err = trust.ParseTenants(tenants)
			if err != nil {
				return nil, fmt.Errorf("--client %s: %w", name, err)
			}
		}
	}
	return all, nil
}

func (o certOptions) run(cmd *cobra.Command) error {
	if o.life <= 0 {
		return fmt.Errorf("--life is %v, and must be more than 0", o.life)
	}
	identities, err := o.identities()
	if err != nil {
		return err
	}
	authority, err := trust.OpenAuthority(o.dir)
	if err != nil {
		return err
	}
	for _, id := range identities {
		var aliases []string
		if id.Role == trust.Store {
			aliases = o.aliases
		}
		dir, err := authority.Issue(id, aliases...)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), dir)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Give each holder its directory, and keep %s to yourself.\n", filepath.Join(o.dir, trust.AuthorityDir))
	return nil
}

// SecureUsage is the help text of --secure, in every command that starts a cluster of its own.
const SecureUsage = "use TLS and encrypted datagrams, with certificates generated for this run"

// tlsFlag adds the --tls flag. Parsing the flag loads the credentials.
func tlsFlag(flags *pflag.FlagSet, credentials **trust.Credentials) {
	flags.Func("tls", "`DIR` with ca.crt, tls.crt and tls.key, as tso cert makes it", func(dir string) (err error) {
		*credentials, err = trust.Load(dir, slog.Default())
		return err
	})
}
