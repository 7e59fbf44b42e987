package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
)

const defaultCertDir = "certs"

var rangeDash = regexp.MustCompile(`\s*-\s*`)

type certOptions struct {
	dir                                                    string
	members, aliases, servers, clients, operators, viewers []string
	life                                                   time.Duration
	newAuthority                                           bool
}

func init() {
	var o certOptions
	cmd := &cobra.Command{
		Use:   "cert",
		Short: "Make an authority, and certificates for processes, clients, operators and viewers",
		Long: `Make certificates, each in a directory of its own to copy to its holder and name with --tls.

The first run makes an authority too. Later runs use it again, to add holders or to renew
them: a running process or client picks up the new files by itself. The old key works
until it expires or is revoked; tso cert list shows it. Keep the directory "authority" off
the cluster's machines. docs/security.md says how to use another authority.`,
		Example: `  tso cert --members 10.0.0.1:7001,10.0.0.2:7001,10.0.0.3:7001,10.0.0.4:7001 --servers 10.0.1.1:7101,10.0.1.2:7101 --operator alice
  tso cert --client billing=7,100-199 --client reports     # billing may ask only for those tenants
  tso cert --viewer bob                                    # docs/security.md says how to give it to a browser
  tso status --tls certs/operator-alice`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.dir, "dir", defaultCertDir, "where the authority is, and the certificates go")
	addressesFlag(flags, &o.members, "members", address.StorePort, "store members, by the addresses that they advertise")
	hostsFlag(flags, &o.aliases, "aliases", "other host names that those members are reached by, such as a load balancer's (default: as before)")
	addressesFlag(flags, &o.servers, "servers", address.ServerPort, "timestamp servers, by the addresses that they advertise")
	flags.StringArrayVar(&o.clients, "client", nil, "a client's `NAME[=TENANTS]`; may be repeated")
	flags.StringArrayVar(&o.operators, "operator", nil, "an operator's `NAME`; may be repeated")
	flags.StringArrayVar(&o.viewers, "viewer", nil, "the `NAME` of someone who may read the status, its page and the metrics, and change nothing; may be repeated")
	flags.DurationVar(&o.life, "life", trust.DefaultLife, "how long the certificates last")
	// --new-authority begins to replace an authority; there is nothing to measure. It is off because nobody trusts the new one
	// yet. Turn it on if the old one is lost or stolen. See journal/bugs/second-authority.md.
	flags.BoolVar(&o.newAuthority, "new-authority", false, "make an authority, though the directory has had another")
	cmd.MarkFlagsOneRequired("members", "servers", "client", "operator", "viewer")
	cmd.AddCommand(certList(), certRevoke())
	root.AddCommand(cmd)
}

func certList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List every certificate that was issued, with its key ID",
		Long: `List shows every certificate that tso cert has issued in a directory, the oldest first. It asks no cluster.

A certificate is current, replaced, expired or revoked. One that a renewal has replaced STILL WORKS,
until it expires or is revoked.`,
		Example: `  tso cert list
  tso cert list --json | jq -r '.certificates[] | select(.state == "replaced") | .key_id'`,
	}
	dir := cmd.Flags().String("dir", defaultCertDir, "where tso cert put the certificates")
	return printing(cmd, func([]string) (result, error) {
		issued, err := trust.Register(*dir).Issued()
		if err != nil {
			return result{}, fmt.Errorf("%w\nname tso cert's directory with --dir", err)
		}
		return listCertificates(issued), nil
	})
}

func listCertificates(issued []trust.Certificate) result {
	newest := map[string]ids.KeyID{}
	for _, c := range issued {
		newest[c.DirName()] = c.Key
	}
	var text strings.Builder
	rows, table := []map[string]string{}, tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "KEY ID\tROLE\tNAME\tEXPIRES\tSTATE")
	for _, c := range issued {
		state, expires := "current", c.Expires.UTC().Format(time.RFC3339)
		switch {
		case c.Revoked:
			state = "revoked"
		case c.Expires.Before(time.Now()):
			state = "expired"
		case c.Key != newest[c.DirName()]:
			state = "replaced"
		}
		fmt.Fprintf(table, "\n%v\t%v\t%s\t%s\t%s", c.Key, c.Role, c.Name, expires, state)
		rows = append(rows, map[string]string{"key_id": c.Key.String(), "role": c.Role.String(), "name": c.Name, "expires": expires, "state": state})
	}
	table.Flush()
	return result{text.String(), map[string]any{"certificates": rows}}
}

func (o certOptions) identities() (all []trust.Identity, _ error) {
	add := func(role trust.Role, names ...string) {
		for _, name := range names {
			all = append(all, trust.Identity{Role: role, Name: address.Trim(name), Expires: time.Now().Add(o.life)})
		}
	}
	add(trust.Store, o.members...)
	add(trust.Server, o.servers...)
	add(trust.Operator, o.operators...)
	add(trust.Viewer, o.viewers...)
	for _, client := range o.clients {
		name, list, limited := strings.Cut(client, "=")
		add(trust.Client, name)
		if !limited {
			continue
		}
		tenants, err := trust.ParseTenants(strings.Join(address.Split(rangeDash.ReplaceAllString(list, "-")), ","))
		if err := cmp.Or(err, ids.CheckUngrouped(list)); err != nil {
			return nil, fmt.Errorf("--client %s: %w", name, err)
		}
		all[len(all)-1].Tenants = tenants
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
	if err := durable.MkdirAll(filepath.Clean(o.dir)); err != nil {
		return err
	}
	return changeRegister(cmd.Context(), o.dir, func() error { return o.issue(cmd, identities) })
}

func (o certOptions) issue(cmd *cobra.Command, identities []trust.Identity) error {
	issued, _ := trust.Register(o.dir).Issued() // A new directory has none.
	if err := checkHolders(identities, issued); err != nil {
		return err
	}
	open, had := trust.OpenAuthority, trust.HasAuthority(o.dir)
	if o.newAuthority {
		open = trust.NewAuthority
	}
	authority, err := open(o.dir)
	if err != nil {
		return err
	}
	if !had {
		fmt.Fprintln(cmd.ErrOrStderr(), "Made a new authority.")
	}
	requests := make([]trust.Request, len(identities))
	for i, id := range identities {
		requests[i].Identity = id
		if id.Role == trust.Store {
			requests[i].Aliases = o.aliases
		}
		if id.Role == trust.Store && len(o.aliases) == 0 {
			requests[i].Aliases = earlierAliases(issued, id)
			if len(requests[i].Aliases) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s also gets the earlier names %s; give --aliases for others.\n", id.Name, strings.Join(requests[i].Aliases, ", "))
			}
		}
	}
	dirs, err := authority.IssueAll(requests...)
	for _, dir := range dirs {
		fmt.Fprintln(cmd.OutOrStdout(), dir)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Give each holder its directory, and keep %s to yourself.\n", filepath.Join(o.dir, trust.AuthorityDir))
	return nil
}

// tlsFlag adds the --tls flag. Parsing the flag loads the credentials.
//
// TLS keeps out whoever has no certificate, for 10% more of a server's CPU a request. It is off only because it needs
// certificates, so a process without it stays on loopback unless it has --insecure. Turn it on for any cluster that
// spans machines. See journal/decisions/security.md.
func tlsFlag(flags *pflag.FlagSet, credentials **trust.Credentials) {
	flags.Func("tls", "`DIR` with ca.crt, tls.crt and tls.key, as tso cert makes it", func(dir string) (err error) {
		*credentials, err = ticket.LoadCredentials(dir, nil) // The log is opened only after the flags are read.
		return err
	})
}
