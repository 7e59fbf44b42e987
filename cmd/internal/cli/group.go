package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func init() {
	root.AddCommand(family("group", "List, show, merge, split, hand over and pin groups",
		groupList(), groupShow(), groupMerge(), groupSplit(), groupHandover(), groupPin(), groupUnpin()))
}

func groupMerge() *cobra.Command {
	var into uint64
	cmd := &cobra.Command{
		Use:     "merge SOURCE... --into GROUP",
		Short:   "Move all tenants of some groups into another, and remove them",
		Example: `  tso group merge 5 6 --into 4`,
	}
	groupFlag(cmd, &into, "into", "the `GROUP` that remains")
	return change(cmd, func(req *draft, args []string) (string, error) {
		sources, err := parseIDs("group", args)
		req.Operation = &tsov1.ChangeRequest_MergeGroups{MergeGroups: &tsov1.MergeGroups{Sources: sources, Into: into}}
		return fmt.Sprintf("merged %s into group %d", report.Some("group", sources), into), err
	})
}

func groupSplit() *cobra.Command {
	var leaving []string
	cmd := &cobra.Command{
		Use:   "split GROUP --tenants TENANT,...",
		Short: "Move some of a group's tenants to a new group",
		Long:  `Split moves some of a group's tenants to a new group. If the group is pinned, so is the new one.`,
		Example: `  tso group split 1 --tenants 7,13
  tso group split 1 --tenants 7,13 --json     # prints {"group": NEW}`,
	}
	cmd.Flags().StringArrayVar(&leaving, "tenants", nil, "the `TENANTS` that leave, with commas between")
	return change(cmd, func(req *draft, args []string) (string, error) {
		group, groupErr := ids.Parse("group", args[0])
		tenants, tenantsErr := parseIDs("tenant", leaving)
		req.Operation = &tsov1.ChangeRequest_SplitGroup{SplitGroup: &tsov1.SplitGroup{Group: group, Tenants: tenants}}
		return fmt.Sprintf("split %s of group %d into a new group", report.Some("tenant", tenants), group), cmp.Or(groupErr, tenantsErr)
	})
}

func groupHandover() *cobra.Command {
	var to string
	cmd := &cobra.Command{
		Use:     "handover GROUP... --to SERVER",
		Short:   "Make a server the primary of groups",
		Long:    `Handover makes a server the primary of groups. It joins each of them if it must.`,
		Example: `  tso group handover 1 2 --to 127.0.0.1:7103`,
	}
	cmd.Flags().StringVar(&to, "to", "", "the address of the `SERVER`")
	return change(cmd, func(req *draft, args []string) (string, error) {
		to, err := serverNamed(to, req.before)
		if err != nil {
			return "", err
		}
		groups, err := parseIDs("group", args)
		req.Operation = &tsov1.ChangeRequest_HandOverGroups{HandOverGroups: &tsov1.HandOverGroups{Groups: groups, To: to}}
		return fmt.Sprintf("handed %s over to %s", report.Some("group", groups), to), err
	})
}

func groupPin() *cobra.Command {
	return change(&cobra.Command{
		Use:     "pin GROUP...",
		Short:   "Keep the balancer away from groups",
		Long:    `Pin keeps the balancer away from groups. Failovers and commands still change them.`,
		Example: `  tso group pin 1 2`,
	}, func(req *draft, args []string) (string, error) {
		groups, err := parseIDs("group", args)
		req.Operation = &tsov1.ChangeRequest_PinGroups{PinGroups: &tsov1.PinGroups{Groups: groups}}
		return "pinned " + report.Some("group", groups), err
	})
}

func groupUnpin() *cobra.Command {
	return change(&cobra.Command{
		Use:     "unpin GROUP...",
		Short:   "Let the balancer change groups again",
		Example: `  tso group unpin 1 2`,
	}, func(req *draft, args []string) (string, error) {
		groups, err := parseIDs("group", args)
		req.Operation = &tsov1.ChangeRequest_UnpinGroups{UnpinGroups: &tsov1.UnpinGroups{Groups: groups}}
		return "unpinned " + report.Some("group", groups), err
	})
}
