package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// selfContained are the commands that make a cluster of their own. Their variables bear
// their names, so that TSO_STORE or TSO_DATA cannot turn one loose on a real cluster.
var selfContained = []string{"bench", "chaos", "dev", "sim"}

// variable names the environment variable of one of cmd's flags.
func variable(cmd *cobra.Command, flag *pflag.Flag) string {
	name := flag.Name
	if path := strings.Fields(cmd.CommandPath()); len(path) > 1 && slices.Contains(selfContained, path[1]) {
		name = path[1] + "_" + name
	}
	return "TSO_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// fromEnvironment sets the flags that the command line left out.
func fromEnvironment(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		name := variable(cmd, flag)
		if value := os.Getenv(name); value != "" && !flag.Changed && flag.Name != "help" && err == nil {
			if err = cmd.Flags().Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}
