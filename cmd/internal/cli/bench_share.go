package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/fleet"
)

// shareOptions holds the flags that make `tso bench` one of many load generators.
type shareOptions struct {
	fleet.Config
	share, start, reportPath string
	reportKiB                int
}

func (o *shareOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.share, "share", "", "i/n: be generator i (from 0) of n that share --rate and --clients")
	addressesFlag(flags, &o.Peers, "generators", address.NoPort, "with --share: every generator's host:port (UDP), in the order of their shares")
	flags.StringVar(&o.start, "start", "", "with --share: when timing begins, in Unix seconds or RFC 3339; all before it is warm-up")
	flags.StringVar(&o.reportPath, "report", "", "with --share: write the report to this file, for tso check")
	flags.IntVar(&o.reportKiB, "report-kib", 256, "with --share: the most that the report may take")
	flags.DurationVar(&o.Slow, "slow", 200*time.Millisecond, "with --share: report a tenant's calls around any wait of this long")
	flags.Float64Var(&o.Handoffs, "handoffs", 10, "with --share: timestamps to hand to the next generator each second")
	cmd.MarkFlagsRequiredTogether("share", "generators", "start", "report")
	for _, alone := range []string{"warmup", "history", "json"} {
		cmd.MarkFlagsMutuallyExclusive("share", alone)
	}
}

// shareConfig builds this generator's configuration. The tenants come from --tenants and never from the store,
// because a thousand generators would all query the store at once.
func (o BenchOptions) shareConfig(cmd *cobra.Command) (c fleet.Config, err error) {
	c = o.share.Config
	c.Workload = o.Workload
	c.Duration = o.Duration
	c.ReportBytes = o.share.reportKiB << 10
	o.Progress = cmd.ErrOrStderr() // For the clients' logs.
	c.Progress = o.Progress
	c.Workload.Tenants = bench.NewWorkload(0, o.Tenants, 0).Tenants
	c.ThinEcho, c.Busiest = o.ThinEcho, o.Busiest
	switch echoes := o.Rivals.EchoAt; {
	case !cmd.Flags().Changed("seed"):
		return c, errors.New("--share needs a --seed, the same for every generator")
	case o.Workload.HomeZones:
		return c, errors.New("--home-zones cannot go with --share: it deals zones to clients by turns, and a generator's are all in one place")
	case len(echoes) > 0:
		c.Dial = o.EchoDialer(echoes)
	case len(o.Store) > 0:
		c.Dial = o.OracleDialer()
	default:
		return c, errors.New("--share needs something to load: give --store or --echo-at")
	}
	c.Workload.Share, err = bench.ParseShare(o.share.share)
	if err != nil {
		return c, err
	}
	c.Start, err = fleet.ParseMoment(o.share.start)
	return c, errors.Join(err, o.ValidateClients())
}

func runShare(cmd *cobra.Command, options BenchOptions) error {
	config, err := options.shareConfig(cmd)
	if err != nil {
		return err
	}
	// Learn of a bad path now, rather than after a long run on many machines.
	if err := os.MkdirAll(filepath.Dir(options.share.reportPath), 0o777); err != nil {
		return err
	}
	report, err := fleet.Generate(cmd.Context(), config)
	if err != nil {
		return err
	}
	saveErr := os.WriteFile(options.share.reportPath, report.Encode(), 0o666)
	_, err = fmt.Fprintln(cmd.OutOrStdout(), report)
	return errors.Join(report.Verdict(), saveErr, err)
}
