package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/net/kube"
)

func init() {
	var accountDir string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "node-zone NODE FILE",
		Short: "Write a Kubernetes node's zone to a file, for --zone-file",
		Long: `Node-zone runs in a pod, before a server or a member. It asks Kubernetes for the node's
label topology.kubernetes.io/zone, unless the file has a zone already.

If it learns none, it says why, leaves the file empty, and still succeeds: a process
without a zone is better than no process. "tso status" names a server that has none.`,
		Example: `  tso node-zone worker-7 /run/tso/zone`,
		RunE: func(cmd *cobra.Command, args []string) error {
			node, file := args[0], args[1]
			if known, _ := os.ReadFile(file); len(known) > 0 { // The node has restarted, and the API server may be down.
				return nil
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			zone, err := kube.ZoneOf(ctx, node, accountDir)
			if err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "going on without a zone:", err)
			}
			return os.WriteFile(file, []byte(zone), 0o644)
		},
	}
	cmd.Flags().StringVar(&accountDir, "account", "/var/run/secrets/kubernetes.io/serviceaccount", "`DIRECTORY` with the token and ca.crt of a service account that may get nodes")
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "how long to keep trying")
	root.AddCommand(cmd)
}

// withZoneFile gives a command the flag --zone-file, for an image that has no shell to turn a file into --zone.
func withZoneFile(cmd *cobra.Command, zone *string) *cobra.Command {
	file := cmd.Flags().String("zone-file", "", "`FILE` that holds the zone, if --zone is not given")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *zone == "" && *file != "" {
			text, err := os.ReadFile(*file)
			if err != nil {
				return fmt.Errorf("--zone-file: %w", err)
			}
			*zone = strings.TrimSpace(string(text))
		}
		return run(cmd, args)
	}
	return cmd
}
