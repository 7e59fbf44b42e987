// Package cli defines the commands of tso, one to a file. A command parses its flags and calls the packages under
// internal/, which do the work. Start reading at Main; operator.go has what the operators' commands share.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// root is the top-level command. Each subcommand registers itself in its own file's init function.
var root = &cobra.Command{
	Use:   "tso",
	Short: "A timestamp oracle: rising timestamps for every tenant, whatever fails",
	Long: `A timestamp oracle: rising timestamps for every tenant, whatever fails.

Every flag has an environment variable, which its help names: --store is TSO_STORE.
The command line outranks it. "tso completion --help" sets up your shell.`,
	Example: `  tso dev         # a whole cluster on this machine
  tso get 1       # a timestamp for tenant 1
  tso status      # what is wrong, if anything is`,
	PersistentPreRunE: finishFlags,
	SilenceUsage:      true,
	SilenceErrors:     true,
}

// finishFlags checks the command line before it adds the environment, whose values no shell has cut.
func finishFlags(cmd *cobra.Command, args []string) error {
	return cmp.Or(refuseCutLists(cmd, args), fromEnvironment(cmd), refuseMisspeltVariables(cmd))
}

// Main runs the tso command. If the command fails, Main exits the process.
func Main() { Execute(addChapters) }

// Execute is Main for a binary that rearranges the commands in its own way.
func Execute(arrange func(root *cobra.Command)) {
	arrange(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nsee `%s --help`", err, cmd.CommandPath())
	})
	finishHelp()
	walk(root, enforceUsage)
	walk(root, readAsMeant)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, root.Name()+":", err)
		os.Exit(1)
	}
}
