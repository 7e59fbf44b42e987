package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso"
	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	root.AddCommand(family("cell", "List, add and remove the other clusters that tenants can be transferred to", cellList(), cellAdd(), cellRemove()))
}

func cellList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the other cells, with the tenants that have gone to and fro", Example: `  tso cell list`}
	return view(cmd, func(status report.Status) result { return shortList("cells", report.OrEmpty(status.Cells)) })
}

func cellAdd() *cobra.Command {
	var authority string
	cmd := &cobra.Command{
		Use:   "add NAME ADDRESSES...",
		Short: "Tell this cluster of another, by the addresses of its store",
		Long: `Add tells the cluster at --store of another cell, which must be running. Tenants can
then be transferred either way. From then on each asks the other before it creates a
tenant. An ID that both have already can be neither transferred between them, nor
served to a caller of both, until one of the two is deleted. Repeat the command to
rename a cell, to give it new addresses, or once either has returned to a cluster
that a restore had replaced.

Take a new backup of both cells afterwards: a restore asks the cells that it knows of
which tenants have moved.

Under TLS, cells with different authorities are linked once an operator of each has
run this with the other's ca.crt. That trusts its store for transfers alone.`,
		Example: `  tso cell add east 10.1.0.1:7001,10.1.0.2:7001,10.1.0.3:7001,10.1.0.4:7001
  tso cell add east store.east.example --authority east/ca.crt`,
	}
	cmd.Flags().StringVar(&authority, "authority", "", "that cell's ca.crt, if it is not this one's, as a `FILE`")
	return change(cmd, func(req *draft, args []string) (_ string, err error) {
		var options public.AddCellOptions
		if authority != "" {
			options.Authority, err = os.ReadFile(authority)
		}
		if err == nil && authority != "" && len(options.Authority) == 0 {
			err = fmt.Errorf("%s is empty", authority)
		}
		if err == nil {
			err = req.AddCell(req.ctx, options, args[0], args[1:]...)
		}
		if err != nil || req.dryRun {
			return "added cell " + args[0], err
		}
		status, caveat, err := awaitComparison(req, args[0])
		if slices.ContainsFunc(status.Cells, func(c report.Cell) bool { return c.Name == args[0] && c.Trouble == report.AwaitsTrust }) {
			req.json = map[string]any{"done": true, "linked": false}
			return fmt.Sprintf("trusted cell %s, which does not trust this one yet\nthe two are linked once `tso cell add` is run there, with this cell's ca.crt as --authority", args[0]) + caveat, err
		}
		req.json = map[string]any{"done": true, "linked": true}
		return fmt.Sprintf("added cell %s\ntake a new backup of both cells, so that a restore knows whom to ask", args[0]) + caveat, err
	})
}

// comparePatience is how long `tso cell add` waits for the two cells to compare their IDs. It is enough for millions.
const comparePatience = 5 * time.Second

// awaitComparison returns the status once a cell has been compared with this one, and what the operator should know of the result.
func awaitComparison(req *draft, name string) (_ report.Status, caveat string, _ error) {
	ctx, cancel := context.WithTimeout(req.ctx, comparePatience)
	defer cancel()
	if deadline, ok := req.ctx.Deadline(); ok { // The last look must end in time too.
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	for {
		status, err := req.before()
		cell, _ := status.LinkedCell(name)
		switch {
		case cell.Comparing && (cell.Unasked || !status.Withholding) && dial.Sleep(ctx, 20*time.Millisecond):
			continue
		case cell.Common > 0:
			caveat = fmt.Sprintf("\nthe two cells have %s: each serves its own tenant of such an ID, and a client or agent of both serves neither"+
				"\ndelete those that are not in use in one of the cells; `tso cell list` shows how many are left", cell.InCommon())
		case cell.Comparing:
			caveat = "\nthe two cells have yet to compare their tenants' IDs; `tso cell list` will show any that both have"
		}
		return status, caveat, err
	}
}

func cellRemove() *cobra.Command {
	var options public.RemoveCellOptions
	var above string
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "End all dealings with a cell that is empty, or gone",
		Long: `Remove takes over the pasts of the tenants that a cell has deleted, so that they can be
created again, and ends this cluster's calls to it and its trust in it. A restore no
longer waits for its answer. Remove it from every other cell, and then back those up.

The cell must be empty, and running. If tenants have moved to it or from it, it then
takes no more, until it is added again.`,
		Example: `  tso cell remove east`,
	}
	// --force gives up on a cell that still owes an answer; there is nothing to measure. It is off because that cell may be serving
	// tenants which this one would then serve too. Turn it on once it is gone for good. See journal/decisions/cells.md.
	cmd.Flags().BoolVar(&options.Force, "force", false, "you vouch that it is gone for good, though it has tenants, or cannot say")
	cmd.Flags().StringVar(&above, "above", "0", "with --force, a `TIMESTAMP` that none of its tenants has passed; new tenants start above it")
	return change(cmd, func(req *draft, args []string) (string, error) {
		ts, err := parseTimestamp(above)
		if err != nil {
			return "", err
		}
		options.Above = tso.Timestamp(ts)
		return "removed cell " + args[0], req.RemoveCell(req.ctx, options, args[0])
	})
}

func tenantTransfer() *cobra.Command {
	var to string
	var all, cancel bool
	cmd := &cobra.Command{
		Use:   "transfer [TENANT... | --all] [--to CELL | --cancel]",
		Short: "Move tenants to another cell",
		Long: `Transfer moves tenants to another cluster, with their limits, and returns once that
serves them. Each waits for a moment, and goes on above all its timestamps. Callers
that were given both cells follow it; others are told where it went.

A tenant is served here until the other cell has made room for it. If the command
ends early, the two stores finish by themselves. Repeat it to wait again, or give
--cancel to keep the tenants. --timeout counts from the last progress.

With --all it also waits for the tenants that earlier commands have sent off, and says
how many have been created meanwhile.`,
		Example: `  tso tenant transfer 42 43 --to east
  tso tenant transfer --all --to east
  tso tenant transfer 42 --cancel`,
		Args: cobra.ArbitraryArgs,
	}
	cmd.Flags().StringVar(&to, "to", "", "the `CELL` to move them to, as \"tso cell list\" names it")
	// --all and --cancel choose what the command does; there is nothing to measure. They are off because most transfers name their
	// tenants. Turn them on to empty a cell, and to call a transfer off. See journal/decisions/cells.md.
	cmd.Flags().BoolVar(&all, "all", false, "every tenant that the cluster has now")
	// See --all, which is off for the same reason, and journal/decisions/cells.md. Turn it on to call a transfer off; nothing to measure.
	cmd.Flags().BoolVar(&cancel, "cancel", false, "keep them here, unless one has left already")
	cmd.MarkFlagsOneRequired("to", "cancel")
	cmd.MarkFlagsMutuallyExclusive("to", "cancel")
	return change(cmd, func(req *draft, args []string) (string, error) {
		tenants, err := chooseTenants(req, args, all)
		switch {
		case err != nil:
			return "", err
		case len(tenants) == 0 && cancel:
			return "the cluster has no tenants", nil
		case cancel:
			return "kept " + report.Some("tenant", tenants), req.CancelTransfer(req.ctx, tenants...)
		}
		status, _ := req.before() // The transfer itself says what is wrong.
		if all && status.CellID != "" && (strings.EqualFold(to, status.CellName) || strings.EqualFold(to, status.CellID)) {
			return "", fmt.Errorf("nothing was transferred: %s is this cell itself; give the --store of the cell to empty", to)
		}
		ctx, options, stop := followProgress(cmd)
		defer stop()
		if all {
			return emptyCell(ctx, req, options, to, tenants)
		}
		done, err := req.TransferTenants(ctx, options, to, tenants...)
		req.json = map[string]any{"done": true, "transferred": done.Arrived}
		return fmt.Sprintf("transferred %s to cell %s", report.Some("tenant", tenants), to), err
	})
}

func chooseTenants(req *draft, args []string, all bool) (tenants []tso.TenantID, _ error) {
	if all == (len(args) > 0) {
		return nil, errors.New("name some tenants, or else give --all")
	}
	if !all {
		numbers, err := parseIDs("tenant", args)
		return asTenants(numbers), err
	}
	return leadersTenants(req.ctx, req.store)
}

func leadersTenants(ctx context.Context, store admin.Client) ([]tso.TenantID, error) {
	store.LeaderOnly = true
	return listTenantIDs(ctx, store)
}

func listTenantIDs(ctx context.Context, store admin.Client) (tenants []tso.TenantID, _ error) {
	l, err := store.ListKnown(ctx, report.Subject{}, true)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	for tenant, err := range l.Tenants() {
		if err != nil {
			return nil, err
		}
		tenants = append(tenants, tso.TenantID(tenant.ID))
	}
	return tenants, nil
}

// followProgress returns options that print a transfer's progress, and a context that ends once there has been none for --timeout.
func followProgress(cmd *cobra.Command) (_ context.Context, _ public.TransferOptions, stop func()) {
	timeout := assert.Must(cmd.Flags().GetDuration("timeout"))
	ctx, cancel := context.WithCancel(cmd.Context())
	patience, toGo := time.AfterFunc(timeout, cancel), -1
	return ctx, public.TransferOptions{OnProgress: func(p public.Progress) {
		if p.ToGo != toGo {
			patience.Reset(timeout)
		}
		toGo = p.ToGo
		line := fmt.Sprintf("%d of %s transferred", p.Arrived, report.Count(p.Arrived+p.ToGo+len(p.Stayed), "tenant"))
		if p.Delay != "" {
			line += "; waiting for the other cell: " + p.Delay
		}
		fmt.Fprintln(cmd.ErrOrStderr(), line)
	}}, cancel
}
