package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/internal/node"
)

// networkFlags adds the flags that every long-running process has.
func networkFlags(cmd *cobra.Command, network *node.Network) {
	cmd.Flags().StringVar(&network.Listen, "listen", "", "host:port to listen on, for TCP and UDP alike")
	cmd.Flags().StringVar(&network.Advertise, "advertise", "", "host:port that others know this process by (default: --listen)")
	tlsFlag(cmd.Flags(), &network.Credentials)
	cmd.Flags().BoolVar(&network.Insecure, "insecure", false, "listen beyond loopback without TLS: whoever can reach the port controls the cluster")
	cmd.Flags().StringSliceVar(&network.Hosts, "http-host", nil, "without TLS, further host `names` that HTTP clients may use, such as a load balancer's")
	cmd.Flags().Uint32Var(&network.ClientMemoryMiB, "client-memory", transport.DefaultMemory>>20, "the most `MiB` that clients' HTTP and gRPC connections may hold; allow 1 for every 6 connections")
}

// clusterFlag adds the flag that names the cluster by its ID.
func clusterFlag(cmd *cobra.Command, cluster *ids.ClusterID) {
	usage := "use only the cluster with this `ID`, as tso status prints it (default: the one that has had the addresses in --store)"
	cmd.Flags().Func("cluster", usage, func(text string) (err error) {
		*cluster, err = ids.ParseCluster(text)
		return err
	})
}

// addressesFlag adds a flag that takes the addresses of other processes, with commas between.
func addressesFlag(cmd *cobra.Command, addresses *[]ids.Address, name, usage string) {
	cmd.Flags().Func(name, usage, func(list string) error {
		for address := range strings.SplitSeq(list, ",") {
			if err := node.CheckAddress(address); err != nil {
				return err
			}
			*addresses = append(*addresses, ids.Address(address))
		}
		return nil
	})
}
