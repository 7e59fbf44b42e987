// Package cli holds the commands of tso, one to a file. It parses flags and wires; the work is done in internal/.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// root holds the subcommands; each adds itself from its own file.
var root = &cobra.Command{
	Use:   "tso",
	Short: "A timestamp oracle: rising timestamps for every tenant, whatever fails",
	Long: `A timestamp oracle: rising timestamps for every tenant, whatever fails.

Every flag has an environment variable, which its help names: --store is TSO_STORE.
The command line outranks it. "tso completion --help" sets up your shell.`,
	Example: `  tso dev         # a whole cluster on this machine
  tso get 1       # a timestamp for tenant 1
  tso status      # what is wrong, if anything is`,
	PersistentPreRunE: fromEnvironment,
	SilenceUsage:      true,
	SilenceErrors:     true,
}

// Main runs the tso command, and does not return if that fails.
func Main() {
	addChapters()
	execute()
}

// LabMain runs the tso-lab command, which offers the commands given. It also has all of tso's, hidden,
// so that it can start a cluster from its own executable.
func LabMain(commands ...*cobra.Command) {
	for _, cmd := range root.Commands() {
		cmd.Hidden = true
	}
	root.Use, root.Short, root.Long, root.Example = "tso-lab", "Try to break the timestamp oracle", "", firstExamples(commands)
	root.AddCommand(commands...)
	execute()
}

func execute() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nsee `%s --help`", err, cmd.CommandPath())
	})
	finishHelp()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, root.Name()+":", err)
		os.Exit(1)
	}
}
