package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/tso/internal/base/address"
)

// selfContained lists the commands that start a cluster of their own. Their environment variables include the
// command's name, as in TSO_BENCH_RATE, so that TSO_STORE or TSO_DATA cannot point them at a real cluster.
var selfContained = []string{"bench", "chaos", "dev", "sim"}

// variable returns the name of the environment variable for one of cmd's flags.
func variable(cmd *cobra.Command, flag *pflag.Flag) string {
	name := flag.Name
	if path := strings.Fields(cmd.CommandPath()); len(path) > 1 && slices.Contains(selfContained, path[1]) {
		name = path[1] + "_" + name
	}
	return "TSO_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// fromEnvironment sets each flag that the command line left out from the flag's environment variable. A file of
// variables that was saved on Windows leaves a carriage return after each value.
func fromEnvironment(cmd *cobra.Command) (err error) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		name := variable(cmd, flag)
		if value := address.Trim(os.Getenv(name)); value != "" && !flag.Changed && flag.Name != "help" && err == nil {
			err = cmd.Flags().Set(flag.Name, value)
			if err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}
