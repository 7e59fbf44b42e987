package cli

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/node"
)

func init() {
	var (
		network node.Network
		config  = server.Config{Busy: server.DefaultBusy}
	)
	cmd := &cobra.Command{
		Use:   "serve --listen S --store A,B,C,D",
		Short: "Run a timestamp server",
		Long: `Run a timestamp server. It needs no disk, and registers with the store by itself.
On SIGTERM it hands its groups over before it exits.`,
		Example: `  tso serve --listen 127.0.0.1:7101 --store 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003,127.0.0.1:7004 --zone east`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return node.RunServer(cmd.Context(), network, config) },
	}
	networkFlags(cmd, &network)
	addressesFlag(cmd, &config.Store, "store", "`ADDRESSES` of the store's members")
	clusterFlag(cmd, &config.Cluster)
	cmd.Flags().StringVar(&config.Zone, "zone", "", "failure zone; a group's servers are kept in different ones")
	cmd.Flags().IntVar(&config.Busy.Rate, "forward-above", config.Busy.Rate,
		"requests a second above which one tenant's clients are spread over other servers, which forward for them; 0 is never")
	root.AddCommand(withDiagnostics(cmd, &config.Log))
}
