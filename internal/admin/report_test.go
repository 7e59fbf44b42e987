package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/admin"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func ExampleReport_WriteText() {
	admin.NewReport(&tsov1.StatusResponse{
		Store: &tsov1.Store{Cluster: 0xc1, Reporter: "a:1", Leader: "a:1", Revision: 812, LeaseMs: 3000, Members: []*tsov1.Member{
			{Address: "a:1", Reachable: true, Voter: true}, {Address: "b:1", Reachable: true, Voter: true}, {Address: "c:1"},
		}},
		Servers: []*tsov1.Server{{Address: "s:1", Zone: "east", Alive: true, Primaries: 1, Rate: 250}, {Address: "s:2"}},
		Groups: []*tsov1.Group{
			{Id: 1, Primary: "s:1", Members: []string{"s:1", "s:2"}, Ceiling: 4716e14, Tenants: []uint64{1, 3, 5, 7, 9, 11, 13}, Pinned: true, Rate: 250},
			{Id: 2, Members: []string{"s:2"}, Ceiling: 4716e14},
		},
		Transfers: []*tsov1.Transfer{{Kind: "move", Source: 1, Target: 2, Tenants: []uint64{7}}},
	}).WriteText(os.Stdout, false)
	// Output:
	// ! Unreachable: store member c:1. Restart with the same command line.
	// ! No live primary: group 2. Tenants there wait until a server can take over.
	// ! Down: server s:2. Restart with `tso serve`.
	// ! No live standby: group 1. Start more servers.
	//
	// 7 tenants in 2 groups on 2 servers. Cluster 00000000000000c1, revision 812, lease 3s.
	//
	// STORE MEMBER   STATE
	// a:1            leader
	// b:1            voter
	// c:1            unreachable
	//
	// SERVER   ZONE   STATE   PRIMARIES   REQUESTS/S
	// s:2      -      down    0           0
	// s:1      east   alive   1           250
	//
	// GROUP        PRIMARY   STANDBYS   CEILING (UTC)         REQUESTS/S   TENANTS
	// 1 (pinned)   s:1       s:2        2027-01-03 21:20:30   250          1, 3, 5, 7, 9 and 2 more
	// 2            -         s:2        2027-01-03 21:20:30   0            -
	//
	// TRANSFER                                STATE
	// move tenant 7 of group 1 into group 2   queued
}

func TestLargeClusterFitsAScreenOrTwo(t *testing.T) {
	status := &tsov1.StatusResponse{}
	for i := range 60 {
		status.Servers = append(status.Servers, &tsov1.Server{Address: fmt.Sprint("s:", i), Alive: i != 59})
	}
	for id := range uint64(2000) {
		status.Groups = append(status.Groups, &tsov1.Group{Id: id, Tenants: make([]uint64, 20)})
		status.Transfers = append(status.Transfers, &tsov1.Transfer{Kind: "merge", Source: id})
	}
	var text strings.Builder
	admin.NewReport(status).WriteText(&text, false)
	if strings.Count(text.String(), "\n") > 60 || strings.Count(text.String(), "s:59") != 2 {
		t.Errorf("want a short report, with the dead server among the problems and in the table:\n%s", &text)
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
