package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso"
	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/listing"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

const (
	// devStore is where `tso dev` puts the store.
	devStore = "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003,127.0.0.1:7004"
	// operatorTimeout outlasts the half minute that a transfer may wait for its destination.
	operatorTimeout = 45 * time.Second
)

// operate makes cmd a command that talks to a running cluster. The run function gets a client of the store, and a
// context that ends after --timeout.
func operate(cmd *cobra.Command, run func(ctx context.Context, store admin.Client, args []string) (result, error)) *cobra.Command {
	var store admin.Client
	storeFlag(cmd.Flags(), &store.Members, "store", "the store's addresses, A,B,C,D (default: those of tso dev)")
	clusterFlag(cmd, &store.Cluster)
	tlsFlag(cmd.Flags(), &store.Credentials)
	timeout := cmd.Flags().Duration("timeout", operatorTimeout, "how long to keep trying")
	return printing(cmd, func(args []string) (result, error) {
		if store.Members == nil {
			store.Members = address.Split(devStore)
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		store, disconnect := store.Connected()
		defer disconnect()
		if cmd.Name() != "transfer" { // That shows its own.
			go showProgress(ctx, cmd.ErrOrStderr(), store, cmd.Name() == "restore")
		}
		r, err := run(ctx, store, args)
		return r, advise(err, *timeout)
	})
}

// advise adds a suggested next step to the errors that have one.
func advise(err error, timeout time.Duration) error {
	switch {
	case errors.Is(err, admin.ErrUnreachable):
		return fmt.Errorf("%w\nname the store with --store or TSO_STORE, or start a cluster with `tso dev`", err)
	case errors.Is(err, admin.ErrUnconfirmed):
		return fmt.Errorf("%w\n`tso status` says what is wrong, and --stale-ok gives what one member last knew", err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return fmt.Errorf("gave up waiting (--timeout is %v): %w\n`tso status` says what is wrong", timeout, err)
	}
	return err
}

// result is what a command prints, for people and for programs.
type result struct {
	text string
	json any
}

// long is the result of a command whose output may not fit in memory. It takes the place of a result's JSON.
type long struct {
	listing *listing.Listing
	write   func(io.Writer) error // Writes text or JSON, whichever the command was asked for.
}

func (l long) print(out io.Writer) error {
	defer l.listing.Close()
	if err := l.write(out); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out)
	return err
}

// withTenants returns the result that prints a value as JSON, with the tenants of its groups. Those are given in their order there.
func withTenants(l *listing.Listing, value any, groups []report.Group) result {
	return result{json: long{l, func(out io.Writer) error { return l.WriteJSON(out, value, groups) }}}
}

// wantsJSON reports whether a command that is printing has been given --json.
func wantsJSON(cmd *cobra.Command) bool { return assert.Must(cmd.Flags().GetBool("json")) }

// printing makes cmd a command that prints what run returns, as text or, with --json, as JSON.
func printing(cmd *cobra.Command, run func(args []string) (result, error)) *cobra.Command {
	// --json gives a program every field; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. See journal/decisions/one-status.md.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		r, err := run(args)
		switch output, isLong := r.json.(long); {
		case err != nil:
		case isLong:
			err = output.print(cmd.OutOrStdout())
		case *asJSON:
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(r.json)
		default:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), r.text)
		}
		return err
	}
	return cmd
}

// warnIfUnconfirmed says that what a command prints may be out of date, if so. It does not disturb JSON.
func warnIfUnconfirmed(cmd *cobra.Command, status report.Status) {
	if status.Unconfirmed {
		fmt.Fprintln(cmd.ErrOrStderr(), status.Caveat())
	}
}

// draft is what a command makes its change with. Under --dry-run its changes are only checked.
type draft struct {
	*public.Client
	ctx    context.Context
	store  admin.Client // For what the public client does not offer.
	dryRun bool
	json   any // What --json prints once the change is complete.
}

// before fetches an outline of the status with the limits of some tenants, for a command whose sentence depends on it. It may
// be Unconfirmed.
func (d *draft) before(limitsOf ...uint64) (report.Status, error) {
	return d.store.PatientOutline(d.ctx, report.Focus{LimitsOf: convert.IDs[ids.TenantID](limitsOf)})
}

// change makes cmd an operator's command that changes the cluster. The run function makes the change, and returns the
// sentence to print.
func change(cmd *cobra.Command, run func(req *draft, args []string) (string, error)) *cobra.Command {
	// A dry run shows what a change would do, or why it would be refused; there is nothing to measure. It is off
	// because it changes nothing. Turn it on before a change that cannot be undone. No journal entry covers it.
	dryRun := cmd.Flags().Bool("dry-run", false, "check the change and print its plan, but change nothing")
	return operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		var plan []report.Transfer
		if *dryRun {
			store.Plan = &plan
		}
		req := &draft{public.Over(store), ctx, store, *dryRun, map[string]any{"done": true}}
		effect, err := run(req, args)
		if *dryRun {
			return planned(effect, plan), err
		}
		return result{effect, req.json}, err
	})
}

// planned returns the output of a dry run.
func planned(effect string, plan []report.Transfer) result {
	var text strings.Builder
	fmt.Fprintf(&text, "dry run: nothing has changed\nwould have: %s\nthat takes %s", effect, report.Count(len(plan), "transfer"))
	for _, t := range plan {
		fmt.Fprintf(&text, "\n  %v", t)
	}
	return result{text.String(), map[string]any{"dry_run": true, "transfers": report.OrEmpty(plan)}}
}

// family returns a command that only groups subcommands, and shows the first example of each. The command rejects
// arguments, because cobra would otherwise answer a mistyped subcommand with help and exit 0.
func family(use, short string, commands ...*cobra.Command) *cobra.Command {
	examples := report.List(commands, func(sub *cobra.Command) string { return strings.Split(sub.Example, "\n")[0] })
	cmd := &cobra.Command{Use: use, Short: short, Example: strings.Join(examples, "\n"), Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(commands...)
	return cmd
}

// parseIDs parses a command's arguments, each of which holds one ID or several separated by commas.
func parseIDs(noun string, words []string) ([]uint64, error) {
	if err := ids.CheckSpaced(strings.Join(report.List(words, address.Trim), " ")); err != nil {
		return nil, err
	}
	return parseListedIDs(noun, words)
}

// parseListedIDs is parseIDs for a flag, which has no other way than commas to part its IDs.
func parseListedIDs(noun string, words []string) (all []uint64, _ error) {
	if err := ids.CheckUngrouped(strings.Join(report.List(words, address.Trim), " ")); err != nil {
		return nil, err
	}
	for i, list := range words {
		if i < len(words)-1 { // The shell has cut "1, 2" after the comma.
			list = strings.TrimSuffix(list, ",")
		}
		for word := range strings.SplitSeq(list, ",") {
			id, err := ids.Parse(noun, address.Trim(word))
			if err != nil {
				return nil, err
			}
			all = append(all, id)
		}
	}
	return all, nil
}

func asTenants(numbers []uint64) []tso.TenantID  { return convert.IDs[tso.TenantID](numbers) }
func asGroups(numbers []uint64) []public.GroupID { return convert.IDs[public.GroupID](numbers) }

// groupFlag gives cmd a flag that names a group.
func groupFlag(cmd *cobra.Command, id *uint64, name, usage string) {
	cmd.Flags().Func(name, usage, func(word string) (err error) {
		*id, err = ids.Parse("group", word)
		return err
	})
}
