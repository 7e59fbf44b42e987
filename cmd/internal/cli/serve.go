package cli

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/statedir"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/node"
	"github.com/ledgerline/tso/internal/node/serve"
)

func init() {
	var (
		network node.Network
		dir     string
		config  = server.Config{Busy: server.DefaultBusy}
	)
	cmd := &cobra.Command{
		Use:   "serve --listen S --store A,B,C,D",
		Short: "Run a timestamp server",
		Long: `Run a timestamp server. It registers with the store by itself.
On SIGTERM it hands its groups over before it exits.

It remembers its cluster across a restart, in one small file, and so can stop a store that has gone
back to old disks. It serves all the same if that file is lost, or cannot be read or written.`,
		Example: `  tso serve --listen 127.0.0.1:7101 --store 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003,127.0.0.1:7004 --zone east`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dirs := []string{dir}
			if dir == "" {
				dirs = statedir.Defaults()
			}
			return serve.Run(cmd.Context(), network, config, dirs)
		},
	}
	networkFlags(cmd, &network)
	storeFlag(cmd.Flags(), &config.Store, "store", "`ADDRESSES` of the store's members")
	clusterFlag(cmd, &config.Cluster)
	cmd.Flags().StringVar(&dir, "data", "", "`DIRECTORY` in which the server remembers its cluster (default: ~/.local/state/tso, or else /var/tmp/tso-UID)")
	cmd.Flags().StringVar(&config.Zone, "zone", "", "failure zone; a group's servers are kept in different ones")
	cmd.Flags().IntVar(&config.Busy.Rate, "forward-above", config.Busy.Rate,
		"requests a second above which one tenant's clients are spread over other servers, which forward for them; 0 is never")
	root.AddCommand(withDiagnostics(withZoneFile(cmd, &config.Zone), &config.Log))
}
