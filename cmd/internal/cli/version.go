package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/version"
)

func init() {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	root.Version = fmt.Sprintf("tso %s, for cluster versions up to %d, built with %s for %s", version.Name(), version.Newest, runtime.Version(), platform)
	root.SetVersionTemplate("{{.Version}}\n")

	root.AddCommand(printing(&cobra.Command{
		Use:     "version",
		Short:   "Print which build this is",
		Example: `  tso version --json`,
	}, func([]string) (result, error) {
		return result{
			root.Version,
			map[string]any{"version": version.Name(), "newest_cluster_version": version.Newest, "go": runtime.Version(), "platform": platform},
		}, nil
	}))
}
