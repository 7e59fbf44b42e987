package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// chapters arrange the commands in `tso --help`.
var chapters = []struct {
	title    string
	commands []string
}{
	{"Run a cluster:", []string{"dev", "store", "serve", "agent", "init", "cert", "node-zone"}},
	{"Look at one:", []string{"status", "top", "events", "get", "bounds", "decode"}},
	{"Change one:", []string{"tenant", "group", "server", "member", "cell", "rebalance", "balancer", "upgrade", "backup", "restore"}},
	{"Put it to the test:", []string{"bench", "check"}},
}

func addChapters(root *cobra.Command) {
	for _, chapter := range chapters {
		root.AddGroup(&cobra.Group{ID: chapter.title, Title: chapter.title})
		for _, cmd := range root.Commands() {
			if slices.Contains(chapter.commands, cmd.Name()) {
				cmd.GroupID = chapter.title
			}
		}
	}
}

// finishHelp appends each flag's environment variable to the flag's help. Call it after every command has been registered.
func finishHelp() {
	walk(root, func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) { flag.Usage += " [$" + variable(cmd, flag) + "]" })
	})
}

// enforceUsage makes a command demand what its usage line shows before any bracket. So "merge SOURCE... --into GROUP"
// takes one argument or more, and needs --into. A command with subcommands, or with its own check, is left alone.
func enforceUsage(cmd *cobra.Command) {
	if cmd.HasSubCommands() || cmd.Args != nil {
		return
	}
	mandatory, _, _ := strings.Cut(cmd.Use, " [")
	parts := strings.Split(mandatory, " --")
	for _, flag := range parts[1:] {
		cobra.CheckErr(cmd.MarkFlagRequired(strings.Fields(flag)[0]))
	}
	least, repeats := strings.Count(parts[0], " "), strings.HasSuffix(parts[0], "...")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > least && !repeats {
			return fmt.Errorf("the arguments %q do not fit; the usage is `%s`", args, cmd.UseLine())
		}
		return nil
	}
}

func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}
