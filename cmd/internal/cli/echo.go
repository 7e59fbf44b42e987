package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/lab/echo"
)

func init() {
	var listen string
	var readers int
	cmd := &cobra.Command{
		Use:   "echo --listen S",
		Short: "Run the bare datagram echo that tso bench measures the oracle against",
		Long: `Run the bare datagram echo that tso bench measures the oracle against.
It shows what a request costs on this machine and network with no oracle behind it.`,
		Example: `  tso echo --listen 0.0.0.0:7200
  tso bench --store db1:7001 --echo-at db2:7200`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listen, err := address.ParseListen(address.NoPort, listen)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			readers = max(readers, 1)
			// Without spare processors, Go's scheduler keeps taking a reader's processor while the reader blocks in
			// the kernel.
			runtime.GOMAXPROCS(readers + 2)
			return echo.Serve(cmd.Context(), listen, readers)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "", "host:port to listen on")
	cmd.Flags().IntVar(&readers, "readers", runtime.GOMAXPROCS(0), "sockets, each with a thread; by default one a core")
	_ = cmd.MarkFlagRequired("listen")
	root.AddCommand(cmd)
}
