package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const uncompared = "\nthe cluster cannot tell which tenants existed: its upgrade to version 3 is not finalized, or too many commands came meanwhile"

// created says what a `tenant create` has done.
func created(tenants []uint64, above stamp.Timestamp, done *tsov1.ChangeResponse) result {
	var lines []string
	var beyond string
	if above != 0 {
		beyond = " above " + withTime(above)
	}
	if !done.Compared {
		return result{"created " + report.Some("tenant", tenants) + beyond + uncompared, map[string]any{"done": true}}
	}
	made := except(tenants, done.Unchanged)
	if len(made) > 0 {
		lines = append(lines, "created "+report.Some("tenant", made)+beyond)
	}
	if len(done.Unchanged) > 0 {
		existed := report.Some("tenant", done.Unchanged)
		switch {
		case above != 0:
			lines = append(lines, "advanced "+existed+", which existed already,"+beyond)
		case len(made) == 0:
			lines = append(lines, "changed nothing: "+existed+" existed already")
		default:
			lines = append(lines, existed+" existed already")
		}
	}
	return result{strings.Join(lines, "\n"), map[string]any{"done": true, "created": tenantsJSON(made), "existed": tenantsJSON(done.Unchanged)}}
}

// deleted says what a `tenant delete` has done.
func deleted(tenants []uint64, done *tsov1.ChangeResponse) result {
	removed, earlier := except(tenants, done.Unchanged), except(done.Unchanged, done.Unknown)
	fields := map[string]any{"done": true, "deleted": tenantsJSON(removed), "deleted_before": tenantsJSON(earlier), "unknown": tenantsJSON(done.Unknown)}
	clauses := []string{"changed nothing"}
	if len(removed) > 0 {
		clauses[0] = "deleted " + report.Some("tenant", removed)
	}
	if len(earlier) > 0 {
		since := stamp.Timestamp(done.DeletedAt).Time().UTC().Format(millisecondLayout)
		clauses = append(clauses, fmt.Sprintf("%s had been deleted already, as early as %s", report.Some("tenant", earlier), since))
	}
	if len(done.Unknown) > 0 {
		clauses = append(clauses, fmt.Sprintf("this cluster has no record of %s, and so gives no bound\n"+
			"check the ID, and that --store or TSO_STORE names the right cluster", report.Some("tenant", done.Unknown)))
	}
	if done.Bound != 0 {
		clauses, fields["bound"] = append(clauses, "no timestamp exceeded "+withTime(stamp.Timestamp(done.Bound))), strconv.FormatUint(done.Bound, 10)
	}
	if !done.Compared {
		maps.DeleteFunc(fields, func(name string, _ any) bool { return name != "done" && name != "bound" })
		return result{strings.Join(clauses, "; ") + uncompared, fields}
	}
	return result{strings.Join(clauses, "; "), fields}
}

func withTime(ts stamp.Timestamp) string {
	return fmt.Sprintf("%d (%s)", ts, ts.Time().UTC().Format(millisecondLayout))
}

// except returns, in order and once each, the tenants that a sorted list lacks.
func except(tenants, sorted []uint64) []uint64 {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(tenants))), func(tenant uint64) bool {
		_, found := slices.BinarySearch(sorted, tenant)
		return found
	})
}

func tenantsJSON(tenants []uint64) []ids.TenantID {
	return report.OrEmpty(convert.IDs[ids.TenantID](tenants))
}
