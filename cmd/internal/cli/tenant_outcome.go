package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/tso"
	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

const uncompared = "\nthe cluster cannot tell which tenants existed: too many commands came meanwhile, or this one began under release 0.1.0"

// created says what a `tenant create` has done.
func created(tenants []uint64, above stamp.Timestamp, done public.Creation) result {
	var lines []string
	var beyond string
	if above != 0 {
		beyond = " above " + withTime(above)
	}
	if !done.Compared {
		return result{"created " + report.Some("tenant", tenants) + beyond + uncompared, map[string]any{"done": true}}
	}
	made := done.Created
	if len(made) > 0 {
		lines = append(lines, "created "+report.Some("tenant", made)+beyond)
	}
	if len(done.Existed) > 0 {
		existed := report.Some("tenant", done.Existed)
		if len(made) == 0 {
			existed = "changed nothing: " + existed
		}
		lines = append(lines, existed+" existed already"+beyond)
	}
	fields := map[string]any{"done": true, "created": tenantsJSON(made), "existed": tenantsJSON(done.Existed)}
	for _, to := range slices.Sorted(maps.Keys(done.AdvancedAbove)) {
		lines = append(lines, fmt.Sprintf("advanced %s to %s, since a cell that is restored, silent or lost may have got that far",
			report.Some("tenant", done.AdvancedAbove[to]), withTime(stamp.Timestamp(to))))
	}
	if len(done.Advanced) > 0 {
		lines = append(lines, "take a backup; a restore of an earlier one needs that in --advanced-to")
		fields["advanced"], fields["advanced_to"] = tenantsJSON(done.Advanced), strconv.FormatUint(uint64(done.AdvancedTo), 10)
	}
	return result{strings.Join(lines, "\n"), fields}
}

// deleted says what a `tenant delete` has done.
func deleted(tenants []uint64, done public.Deletion) result {
	removed, earlier := done.Deleted, done.DeletedBefore
	if !done.Compared {
		removed = asTenants(tenants)
	}
	fields := map[string]any{"done": true, "deleted": tenantsJSON(removed), "deleted_before": tenantsJSON(earlier), "unknown": tenantsJSON(done.Unknown)}
	clauses := []string{"changed nothing"}
	if len(removed) > 0 {
		clauses[0] = "deleted " + report.Some("tenant", removed)
	}
	if len(earlier) > 0 {
		since := done.FirstDeleted.Time().UTC().Format(millisecondLayout)
		clauses = append(clauses, fmt.Sprintf("%s had been deleted already, as early as %s", report.Some("tenant", earlier), since))
	}
	if done.Bound != 0 {
		clauses, fields["bound"] = append(clauses, "no timestamp exceeded "+withTime(stamp.Timestamp(done.Bound))), strconv.FormatUint(uint64(done.Bound), 10)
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

func tenantsJSON(tenants []tso.TenantID) []ids.TenantID {
	return report.OrEmpty(convert.IDs[ids.TenantID](tenants))
}
