package admin_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// troubled describes a cluster that has lost a store member and a server.
func troubled() admin.Report {
	const now = 1799011228000
	return admin.NewReport(&tsov1.StatusResponse{
		Store: &tsov1.Store{Cluster: 0xc1, Reporter: "a:1", Leader: "a:1", Revision: 812, LeaseMs: 3000, UnixMs: now, Members: []*tsov1.Member{
			{Address: "a:1", Reachable: true, Voter: true}, {Address: "b:1", Reachable: true, Voter: true}, {Address: "c:1"},
		}},
		Servers: []*tsov1.Server{{Address: "s:1", Zone: "east", Alive: true, Primaries: 1, Rate: 250, Ready: true, SilenceMs: 40, LeaseMs: 3000}, {Address: "s:2", SilenceMs: 14300}},
		Groups: []*tsov1.Group{
			{Id: 1, Primary: "s:1", Members: []string{"s:1", "s:2"}, Ceiling: 4716e14, Tenants: []uint64{1, 3, 5, 7, 9, 11, 13}, Pinned: true, Rate: 250},
			{Id: 2, Members: []string{"s:2"}, Ceiling: 4716e14, Tenants: []uint64{2, 4}},
		},
		Transfers: []*tsov1.Transfer{{Kind: "move", Source: 1, Target: 2, Tenants: []uint64{7}, QueuedUnixMs: now - 11000}},
		Failovers: []*tsov1.Failover{{Server: "s:2", Groups: 1, Vacant: 1, BeganUnixMs: now - 14300, TookMs: 3340}},
	})
}

func ExampleReport_Text() {
	fmt.Println(troubled().Text(false))
	// Output:
	// ! No live primary: group 2, with 2 tenants waiting. That mends itself within 10 s, given a live server and a majority of the store.
	// ! Stuck in a transfer: group 1. It waits for a server that is down.
	// ! Down: server s:2. Restart with `tso serve`.
	// ! Unreachable: store member c:1. Restart with the same command line.
	// ! No live standby: group 1. Start more servers.
	//
	// 9 tenants in 2 groups on 2 servers, 250 requests/s.
	// Cluster 00000000000000c1, revision 812, lease 3s.
	//
	// FAILOVER OF   WHEN (UTC)            GROUPS                 TOOK
	// s:2           2027-01-03 21:20:13   1 (1 had no standby)   3.3s
	//
	// TRANSFER                                STATE    FOR
	// move tenant 7 of group 1 into group 2   queued   11s
	//
	// STORE MEMBER   STATE
	// a:1            leader
	// b:1            voter
	// c:1            unreachable
	//
	// SERVER   ZONE   STATE   LAST RENEWAL   PRIMARIES   REQUESTS/S
	// s:2      -      down    14.3s ago      0           0
	// s:1      east   alive   40ms ago       1           250
	//
	// GROUP        STATE             PRIMARY   STANDBYS   CEILING      REQUESTS/S   TENANTS
	// 2            no live primary   -         s:2        2.5s ahead   0            2
	// 1 (pinned)   no live standby   s:1       s:2        2.5s ahead   250          7
}

func ExampleReport_Tenant() {
	detail, _ := troubled().Tenant(7)
	fmt.Println(detail.Text(false))
	// Output:
	// Tenant 7 is in group 1, which is served by s:1 (no live standby).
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
	// FAILOVER OF   WHEN (UTC)            GROUPS                 TOOK
	// s:2           2027-01-03 21:20:13   1 (1 had no standby)   3.3s
	//
	// TRANSFER                                STATE    FOR
	// move tenant 7 of group 1 into group 2   queued   11s
}

func ExampleReport_Server() {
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
	status := &tsov1.StatusResponse{}
	for i := range 60 {
		status.Servers = append(status.Servers, &tsov1.Server{Address: fmt.Sprint("s:", i), Alive: i != 59, Ready: i != 59})
	}
	for id := range uint64(2000) {
		status.Groups = append(status.Groups, &tsov1.Group{Id: id, Tenants: make([]uint64, 20)})
		status.Transfers = append(status.Transfers, &tsov1.Transfer{Kind: "merge", Source: id})
	}
	text := admin.NewReport(status).Text(false)
	if strings.Count(text, "\n") > 60 || strings.Count(text, "s:59") != 2 {
		t.Errorf("want a short report, with the dead server among the problems and in the table:\n%s", text)
	}
}

func TestJSONHasNoNullsAndKeepsEveryDigit(t *testing.T) {
	for want, status := range map[string]*tsov1.StatusResponse{
		`"servers":[],"groups":[],"transfers":[]`:                                       {},
		`{"id":1,"primary":"","members":[],"ceiling":"471600000000000007","tenants":[]`: {Groups: []*tsov1.Group{{Id: 1, Ceiling: 471600000000000007}}},
		`{"kind":"merge","source":1,"target":2,"state":"sealed"`:                        {Transfers: []*tsov1.Transfer{{Kind: "merge", Source: 1, Target: 2, Sealed: true}}},
	} {
		got, err := json.Marshal(admin.NewReport(status))
		if err != nil || !strings.Contains(string(got), want) || strings.Contains(string(got), "null") {
			t.Errorf("got %s, %v; want %s in it", got, err, want)
		}
	}
}
