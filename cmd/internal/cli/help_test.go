package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryCommandHasExamplesAndEveryFlagNamesItsVariable(t *testing.T) {
	finishHelp()
	walk(root, func(cmd *cobra.Command) {
		if !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("the help of `%s` has no example of it", cmd.CommandPath())
		}
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if strings.Count(flag.Usage, "[$TSO_") != 1 {
				t.Errorf("the help of `%s --%s` should name one variable: %s", cmd.CommandPath(), flag.Name, flag.Usage)
			}
		})
	})
}

func TestTheCommandLineOutranksTheEnvironment(t *testing.T) {
	t.Setenv("TSO_STORE", "a:1")
	t.Setenv("TSO_ZONE", "east")
	t.Setenv("TSO_LOG_LEVEL", "warn")
	t.Setenv("TSO_BENCH_RATE", "7")
	for _, want := range []struct{ command, flag, value string }{
		{"serve --zone west", "zone", "west"},
		{"serve", "log-level", "warn"},
		{"tenant move", "store", "a:1"},
		{"bench", "store", ""}, // TSO_STORE must not stop bench from starting its own cluster.
		{"bench", "rate", "7"},
	} {
		cmd, args, _ := root.Find(strings.Fields(want.command))
		cmd.ParseFlags(args)
		if err := fromEnvironment(cmd); err != nil || cmd.Flag(want.flag).Value.String() != want.value {
			t.Errorf("tso %s: --%s is %v (%v); want %s", want.command, want.flag, cmd.Flag(want.flag).Value, err, want.value)
		}
	}
}
