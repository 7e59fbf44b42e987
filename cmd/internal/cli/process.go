package cli

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/port"
	"github.com/ledgerline/tso/internal/node"
)

// networkFlags adds the flags that every long-running process has.
func networkFlags(cmd *cobra.Command, network *node.Network) {
	cmd.Flags().StringVar(&network.Listen, "listen", "", "host:port to listen on, for TCP and UDP alike")
	cmd.Flags().StringVar(&network.Advertise, "advertise", "", "host:port that others know this process by (default: --listen)")
	tlsFlag(cmd.Flags(), &network.Credentials)
	// --insecure spares the certificates, and the 10% of a server's CPU that TLS costs. It is off because anyone who
	// reaches the port could then issue timestamps or delete tenants. Turn it on only for a trial, or on a network that
	// admits nobody else. See journal/decisions/security.md.
	cmd.Flags().BoolVar(&network.Insecure, "insecure", false, "listen beyond loopback without TLS: whoever can reach the port controls the cluster")
	hostsFlag(cmd.Flags(), &network.Hosts, "http-host", "without TLS, further host `names` that HTTP clients may use, such as a load balancer's")
	cmd.Flags().Uint32Var(&network.ClientMemoryMiB, "client-memory", port.DefaultMemory>>20, "the most `MiB` that clients' HTTP and gRPC connections may hold; allow 1 for every 6 gRPC streams or 15 HTTP connections")
	admitUnwrappedFlag(cmd, &network.AdmitUnwrapped)
}

// admitUnwrappedFlag adds the flag that serves TiKV's client though it does not announce its wrapper.
//
// It keeps programs working that cannot be rebuilt; there is nothing to measure. It is off because the bare client can return a
// wrong timestamp. Turn it on while programs use the wrapper of release 0.4.0. See journal/bugs/bare-pd-client.md.
func admitUnwrappedFlag(cmd *cobra.Command, admit *bool) {
	cmd.Flags().BoolVar(admit, "admit-unwrapped-pd", false, "serve TiKV's client without safepd.Announce; unless it is wrapped, it can return wrong timestamps")
}

// clusterFlag adds the flag that names the cluster by its ID.
//
// With the ID, a process never joins another cluster that has taken over its addresses; the gain was not measured. It
// is off because the ID does not exist before the cluster forms, and changes in a restore. Give it wherever clusters
// share an authority, or have no TLS, and addresses are reused. See journal/bugs/stale-address.md.
func clusterFlag(cmd *cobra.Command, cluster *ids.ClusterID) {
	usage := "use only the cluster with this `ID`, as tso status prints it (default: the one that has had the addresses in --store)"
	cmd.Flags().Func("cluster", usage, func(text string) (err error) {
		*cluster, err = ids.ParseCluster(text)
		return err
	})
}
