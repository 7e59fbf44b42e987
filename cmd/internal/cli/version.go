package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// release is for builds that cannot see the repository: -ldflags "-X github.com/ledgerline/tso/cmd/internal/cli.release=v1.2.3".
var release string

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print which build this is",
		Example: `  tso version --json`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Go derives it from the repository: a tag, or else the commit's time and hash.
			info, _ := debug.ReadBuildInfo()
			version, platform := cmp.Or(release, info.Main.Version), runtime.GOOS+"/"+runtime.GOARCH
			return result{
				fmt.Sprintf("tso %s, built with %s for %s", version, info.GoVersion, platform),
				map[string]string{"version": version, "go": info.GoVersion, "platform": platform},
			}.print(cmd, asJSON)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(cmd)
}
