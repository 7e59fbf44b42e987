package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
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
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("merged %s into group %d", report.Some("group", sources), into), req.MergeGroups(req.ctx, public.GroupID(into), asGroups(sources)...)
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
		tenants, tenantsErr := parseListedIDs("tenant", leaving)
		if err := cmp.Or(groupErr, tenantsErr); err != nil {
			return "", err
		}
		made, err := req.SplitGroup(req.ctx, public.GroupID(group), asTenants(tenants)...)
		effect := fmt.Sprintf("split %s of group %d into a new group", report.Some("tenant", tenants), group)
		if made != 0 {
			effect, req.json = fmt.Sprintf("%s: group %d", effect, made), map[string]any{"group": ids.GroupID(made)}
		}
		return effect, err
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
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("handed %s over to %s", report.Some("group", groups), to), req.HandOverGroups(req.ctx, to, asGroups(groups)...)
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
		if err != nil {
			return "", err
		}
		return "pinned " + report.Some("group", groups), req.PinGroups(req.ctx, asGroups(groups)...)
	})
}

func groupUnpin() *cobra.Command {
	return change(&cobra.Command{
		Use:     "unpin GROUP...",
		Short:   "Let the balancer change groups again",
		Example: `  tso group unpin 1 2`,
	}, func(req *draft, args []string) (string, error) {
		groups, err := parseIDs("group", args)
		if err != nil {
			return "", err
		}
		return "unpinned " + report.Some("group", groups), req.UnpinGroups(req.ctx, asGroups(groups)...)
	})
}
