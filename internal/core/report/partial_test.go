package report_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// crowded describes a cluster in which every list is long, and one server of seven is down.
func crowded(groups int) report.Status {
	status := troubled()
	status.Servers, status.Groups = nil, nil
	server := func(n int) ids.Address { return ids.Address(fmt.Sprint("s:", n%7)) }
	for n := range 7 {
		status.Servers = append(status.Servers, report.Server{Address: server(n), Alive: n != 6, Ready: n != 6})
	}
	for n := 1; n <= groups; n++ {
		id, tenant := ids.GroupID(n), ids.TenantID(2*n)
		members := []ids.Address{server(n), server(n + 1), server(n + 2 + n%2)}
		status.Groups = append(status.Groups, report.Group{ID: id, Primary: members[0], Members: members, Ceiling: 4716e14, Tenants: []ids.TenantID{tenant, tenant + 1}, Rate: 3})
		status.Offsets, status.Limits = append(status.Offsets, report.Offset{Tenant: tenant}), append(status.Limits, report.Limit{Tenant: tenant, Values: 1})
		if n%50 == 0 {
			status.Transfers = append(status.Transfers, report.Transfer{Kind: "merge", Source: id, Target: id - 1})
		}
	}
	return diagnosed(status)
}

func sent(status report.Status) (received report.Status, bytes int) {
	text := assert.Must(json.Marshal(status))
	assert.NoError(json.Unmarshal(text, &received))
	return received, len(text)
}

func TestASummaryIsSmallAndReadsAsTheWholeStatusDoes(t *testing.T) {
	for _, groups := range []int{0, 3, report.MaxRows, report.MaxRows + 1, 20_000} {
		whole := crowded(groups)
		summary, bytes := sent(whole.Summary(""))
		if got, want := summary.Text(false), whole.Text(false); got != want || bytes > 16<<10 {
			t.Errorf("a summary of %d bytes reads:\n%s\nwant:\n%s", bytes, got, want)
		}
	}
}

func TestAPartThatIsCutForAServerDescribesItAsTheWholeStatusDoes(t *testing.T) {
	whole := crowded(5000)
	for _, server := range []ids.Address{"s:3", "s:6"} {
		for all, part := range map[bool]report.Status{false: whole.Summary(server), true: whole.Narrow(report.Subject{Server: server})} {
			part, _ = sent(part)
			if got, want := assert.Must(part.Server(server)).Text(all), assert.Must(whole.Server(server)).Text(all); got != want {
				t.Errorf("the part gives:\n%.2000s\nwant:\n%.2000s", got, want)
			}
		}
	}
}
