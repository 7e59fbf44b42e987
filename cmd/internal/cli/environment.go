package cli

import (
	"fmt"
	"os"
	"regexp"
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

// fromEnvironment sets each flag that the command line left out from the flag's environment variable.
func fromEnvironment(cmd *cobra.Command) (err error) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		name := variable(cmd, flag)
		if value := os.Getenv(name); !isBlank(value) && !flag.Changed && flag.Name != "help" && err == nil {
			err = cmd.Flags().Set(flag.Name, value)
			if err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}

func isBlank(value string) bool {
	meant, err := address.Setting(value)
	return err == nil && meant == ""
}

// serviceLink matches the variables that Kubernetes sets for a Service, such as one named tso-store.
var serviceLink = regexp.MustCompile(`_(SERVICE_HOST|PORT)(_|$)`)

// refuseMisspeltVariables refuses a variable that no command reads, if it resembles that of a flag which has been left unset.
// Other variables may be a script's own.
func refuseMisspeltVariables(cmd *cobra.Command) (err error) {
	known := map[string]bool{}
	walk(cmd.Root(), func(other *cobra.Command) {
		other.LocalFlags().VisitAll(func(flag *pflag.Flag) { known[variable(other, flag)] = true })
	})
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		if known[name] || isBlank(value) || serviceLink.MatchString(name) {
			continue
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			meant := variable(cmd, flag)
			if !flag.Changed && flag.Name != "help" && address.Resembles(name, meant) {
				err = fmt.Errorf("nothing reads the variable %+q; name it %s if that was meant, or else unset it", name, meant)
			}
		})
	}
	return err
}
