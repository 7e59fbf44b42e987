package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/core/report"
)

// completionTimeout bounds the wait for the cluster after a user presses Tab.
const completionTimeout = time.Second

var completeServers = completeFrom(func(r report.Status) (words []string) {
	for _, s := range r.Servers {
		words = append(words, cobra.CompletionWithDesc(string(s.Address), s.State()))
	}
	return words
})

var completeGroups = completeFrom(func(r report.Status) (words []string) {
	for _, g := range r.Groups {
		words = append(words, cobra.CompletionWithDesc(fmt.Sprint(g.ID), report.Count(len(g.Tenants), "tenant")))
	}
	return words
})

// completeFrom returns a shell completion whose choices come from the running cluster. If the cluster does not
// answer, there are no choices.
func completeFrom(choices func(report.Status) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		_ = fromEnvironment(cmd, nil) // The command reports any error when it runs.
		var status report.Status
		if store, err := operators[cmd].client(); err == nil {
			status, _ = store.Status(ctx)
		}
		return choices(status), cobra.ShellCompDirectiveNoFileComp
	}
}

// completeFlag registers a shell completion for one of cmd's flags.
func completeFlag(cmd *cobra.Command, flag string, complete cobra.CompletionFunc) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, complete))
}
