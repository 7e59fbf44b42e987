package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/stamp"
)

const millisecondLayout = "2006-01-02T15:04:05.000Z07:00"

func init() {
	cmd := &cobra.Command{
		Use:   "decode TIMESTAMP",
		Short: "Show the time and the counter in a timestamp",
		Long:  `A timestamp is Unix milliseconds shifted left by 18 bits, plus a counter. Decode needs no cluster.`,
		Example: `  tso decode 471600000000000007
  tso decode $(tso get 42)`,
	}
	root.AddCommand(printing(cmd, func(args []string) (result, error) {
		ts, err := parseTimestamp(args[0])
		if guess := ts.Mistaken(stamp.At(time.Now())); guess != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "%d may be no timestamp: %s\n", ts, guess)
		}
		when := ts.Time().UTC().Format(millisecondLayout)
		return result{
			fmt.Sprintf("%s, counter %d", when, ts.Counter()),
			map[string]any{"timestamp": fmt.Sprint(ts), "time": when, "unix_ms": ts.Time().UnixMilli(), "counter": ts.Counter()},
		}, err
	}))
}

func parseTimestamp(word string) (stamp.Timestamp, error) {
	ts, err := strconv.ParseUint(address.Trim(word), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is no timestamp: one is a decimal number below 2^64, as `tso get` prints", word)
	}
	return stamp.Timestamp(ts), nil
}
