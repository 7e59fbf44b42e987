package report_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// troubled describes a cluster that has lost a store member and a server.
func troubled() report.Status {
	now := time.UnixMilli(1799011228000).UTC()
	return diagnosed(report.Status{
		Store: report.Store{Cluster: "00000000000000c1", Reporter: "a:1", Leader: "a:1", Revision: 812, LeaseMS: 3000, Time: now, Enough: 3, Members: []report.Member{
			{Address: "a:1", State: "leader"}, {Address: "b:1", State: "voter"}, {Address: "c:1", State: "unreachable"},
		}},
		Servers: []report.Server{{Address: "s:1", Zone: "east", Alive: true, Ready: true, SilenceMS: 40, LeaseMS: 3000}, {Address: "s:2", SilenceMS: 14300}},
		Groups: []report.Group{
			{ID: 1, Primary: "s:1", Members: []ids.Address{"s:1", "s:2"}, Ceiling: 4716e14, Tenants: []ids.TenantID{1, 3, 5, 7, 9, 11, 13}, Pinned: true, Rate: 250},
			{ID: 2, Members: []ids.Address{"s:2"}, Ceiling: 4716e14, Tenants: []ids.TenantID{2, 4}},
		},
		Transfers: []report.Transfer{{Kind: "move", Source: 1, Target: 2, State: "queued", Tenants: []ids.TenantID{7}, AgeMS: 11000}},
		Failovers: []report.Failover{{Server: "s:2", Groups: 1, Vacant: 1, Began: now.Add(-14300 * time.Millisecond), TookMS: 3340}},
	})
}

func diagnosed(status report.Status) report.Status {
	status.Diagnose()
	return status
}

func ExampleStatus_Text() {
	fmt.Println(troubled().Text(false))
	// Output:
	// ! No live primary: group 2, with 2 tenants waiting. That mends itself within 10 s, given a live server and a majority of the store that can save.
	// ! Stuck in a transfer: group 1. It waits for a server that is down, or for the store to save.
	// ! Down: server s:2. If it is running, the store does not hear it: check the network and DNS. If not, restart it with `tso serve`.
	// ! Unreachable: store member c:1. Restart with the same command line; if it runs, check the network and DNS.
	// ! No live standby: group 1. Start more servers.
	// ! The store has an odd number of members, 3, and a vacant seat, which counts as a dead member. A majority is 3, so all service stops while any of them is down. Make it 4 with `tso member add`.
	//
	// 9 tenants in 2 groups on 2 servers, 250 requests/s.
	// Cluster 00000000000000c1, revision 812, lease 3s.
	//
	// FAILOVER OF   WHEN (UTC)            GROUPS   WITH NO STANDBY   TOOK
	// s:2           2027-01-03 21:20:13   1        1                 3.3s
	//
	// TRANSFER                                STATE    FOR
	// move tenant 7 of group 1 into group 2   queued   11s
	//
	// STORE MEMBER   STATE         ZONE
	// a:1            leader        -
	// b:1            voter         -
	// c:1            unreachable   -
	//
	// SERVER   ZONE   STATE   LAST RENEWAL   PRIMARIES   REQUESTS/S
	// s:2      -      down    14.3s ago      0           0
	// s:1      east   alive   40ms ago       1           250
	//
	// GROUP        STATE             PRIMARY   STANDBYS   CEILING      REQUESTS/S   TENANTS
	// 2            no live primary   -         s:2        2.5s ahead   0            2
	// 1 (pinned)   no live standby   s:1       s:2        2.5s ahead   250          7
}

func ExampleStatus_Tenant() {
	detail, _ := troubled().Tenant(7)
	fmt.Println(detail.Text(false))
	// Output:
	// Tenant 7 is in group 1, which is served by s:1 (no live standby).
	// It is not among its primary's busiest. `tso top --tenant 7` measures its load.
	//
	// group        1
	// epoch        0
	// pinned       true
	// requests/s   250
	// ceiling      471600000000000000 (2027-01-03 21:20:30 UTC, 2.5s ahead)
	// tenants      1, 3, 5, 7, 9 and 2 more
	//
	// SERVER   ZONE   STATE   LAST RENEWAL   PRIMARIES   REQUESTS/S
	// s:1      east   alive   40ms ago       1           250
	// s:2      -      down    14.3s ago      0           0
	//
	// FAILOVER OF   WHEN (UTC)            GROUPS   WITH NO STANDBY   TOOK
	// s:2           2027-01-03 21:20:13   1        1                 3.3s
	//
	// TRANSFER                                STATE    FOR
	// move tenant 7 of group 1 into group 2   queued   11s
}

func ExampleStatus_Server() {
	detail, _ := troubled().Server("s:1")
	fmt.Println(detail.Text(false))
	// Output:
	// Server s:1 is alive. It is primary of 1 group and a standby of 0, on a lease of 3s.
	//
	// SERVER   ZONE   STATE   LAST RENEWAL   PRIMARIES   REQUESTS/S
	// s:1      east   alive   40ms ago       1           250
	//
	// TRANSFER                                STATE    FOR
	// move tenant 7 of group 1 into group 2   queued   11s
	//
	// GROUP        STATE             PRIMARY   STANDBYS   CEILING      REQUESTS/S   TENANTS
	// 1 (pinned)   no live standby   s:1       s:2        2.5s ahead   250          7
}

func TestLargeClusterFitsAScreenOrTwo(t *testing.T) {
	status := report.Status{}
	for i := range 60 {
		status.Servers = append(status.Servers, report.Server{Address: ids.Address(fmt.Sprint("s:", i)), Alive: i != 59, Ready: i != 59})
	}
	for id := range ids.GroupID(2000) {
		status.Groups = append(status.Groups, report.Group{ID: id, Tenants: make([]ids.TenantID, 20)})
		status.Transfers = append(status.Transfers, report.Transfer{Kind: "merge", Source: id})
	}
	text := diagnosed(status).Text(false)
	if strings.Count(text, "\n") > 60 || strings.Count(text, "s:59") != 2 {
		t.Errorf("want a short report, with the dead server among the problems and in the table:\n%s", text)
	}
}

func TestJSONHasNoNullsAndKeepsEveryDigit(t *testing.T) {
	for want, status := range map[string]report.Status{
		`"servers":[],"groups":[],"transfers":[]`:                                       {},
		`{"id":1,"primary":"","members":[],"ceiling":"471600000000000007","tenants":[]`: {Groups: []report.Group{{ID: 1, Ceiling: 471600000000000007}}},
		`{"kind":"merge","source":1,"target":2,"state":"sealed"`:                        {Transfers: []report.Transfer{{Kind: "merge", Source: 1, Target: 2, State: "sealed", Tenants: []ids.TenantID{}}}},
	} {
		got, err := json.Marshal(diagnosed(status))
		if err != nil || !strings.Contains(string(got), want) || strings.Contains(string(got), "null") {
			t.Errorf("got %s, %v; want %s in it", got, err, want)
		}
	}
}

func TestTableKeepsTheBracketsOfIPv6Standbys(t *testing.T) {
	group := report.Group{ID: 1, Primary: "[::1]:1", Members: []ids.Address{"[::1]:1", "[::1]:2", "[::1]:3"}}
	if table := report.Table("groups", []report.Group{group}); !strings.Contains(table, "[::1]:2 [::1]:3") {
		t.Errorf("the table is:\n%s", table)
	}
}
