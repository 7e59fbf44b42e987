package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
)

// completionTimeout is as long as anyone will wait after pressing Tab.
const completionTimeout = time.Second

var completeServers = completeFrom(func(r admin.Report) (words []string) {
	for _, s := range r.Servers {
		words = append(words, cobra.CompletionWithDesc(s.Address, s.State()))
	}
	return words
})

var completeGroups = completeFrom(func(r admin.Report) (words []string) {
	for _, g := range r.Groups {
		words = append(words, cobra.CompletionWithDesc(fmt.Sprint(g.ID), admin.Count(len(g.Tenants), "tenant")))
	}
	return words
})

// completeFrom completes an operator's command from the running cluster, or else not at all.
func completeFrom(choices func(admin.Report) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		_ = fromEnvironment(cmd, nil) // The command itself will complain.
		var report admin.Report
		if store, err := operators[cmd].client(); err == nil {
			report, _ = store.Report(ctx)
		}
		return choices(report), cobra.ShellCompDirectiveNoFileComp
	}
}

// completeFlag has the shell complete one of cmd's flags.
func completeFlag(cmd *cobra.Command, flag string, complete cobra.CompletionFunc) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, complete))
}
