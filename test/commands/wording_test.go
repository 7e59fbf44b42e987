package commands

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/test/rig"
)

func TestCommandsSayWhatTheyDidAndNoMore(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Prints("upgrade finalize", "nothing to finalize")

	r.Operate("tenant limit 7 8 --requests 1000")
	if out := r.Prints("tenant limit 7 --values 100", "replaces tenant 7's limit of 1000 requests a second"); strings.Contains(out, "tenant 8") {
		t.Errorf("tenant 8 was not named, yet the command printed:\n%s", out)
	}
	if out := r.Operate("tenant limit 7 8 --requests 5 --values 200"); strings.Contains(out, "replaces") {
		t.Errorf("no cap was dropped, yet the command printed:\n%s", out)
	}

	leader := r.Leader()
	r.Prints("member list", leader.Address)
	r.Prints("server list", r.Servers()[2].Address)
	members, servers := rig.Printed[struct{ Members []report.Member }](r, "member list").Members, rig.Printed[struct{ Servers []report.Server }](r, "server list").Servers
	if len(members) != len(r.Members()) || len(servers) != len(r.Servers()) {
		t.Errorf("the lists are %+v and %+v", members, servers)
	}
	_, unfiled, _ := strings.Cut(r.Operate("--help"), "Additional Commands:")
	if unfiled, _, _ = strings.Cut(unfiled, "Flags:"); strings.Contains(unfiled, "member") {
		t.Errorf("the help lists among its additional commands:%s", unfiled)
	}

	r.Operate("member remove 127.0.0.1:1 --destroyed 127.0.0.1:1")
	r.Prints("events --kind command", "remove member 127.0.0.1:1 --destroyed 127.0.0.1:1: done")
}

func TestEventsFoldARoundOfMovesAndHideNoFailover(t *testing.T) {
	const groups = 200
	r := rig.Start(t, rig.Shape{Groups: groups, Tenants: groups, Idle: true})
	victim := r.Primary(1)
	victim.Kill()
	rig.Eventually(t, "the failover is recorded", func() bool { return len(r.Events("--kind failover --server "+victim.Address)) > 0 })
	r.Operate("group unpin %s", rig.Join(rig.UpTo(groups), " "))
	r.Operate("server drain %s", r.Primary(1).Address)

	folded := r.Prints("events", victim.Address+" failed")
	if all := r.Operate("events --all"); !strings.Contains(folded, "more like it") || strings.Contains(all, "more like it") || strings.Count(all, "\n") < groups/3 {
		t.Errorf("want the moves folded, unless --all is given; got\n%s\nand\n%s", folded, all)
	}
}

func TestFailoversAreStillListedAndCountedAfterTheLeaderIsLost(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	victim := r.Primary(1)
	victim.Kill()
	rig.Eventually(t, "the failover is recorded", func() bool { return len(r.Events("--kind failover --server "+victim.Address)) > 0 })
	for _, member := range r.Members() {
		member.Kill()
		r.Must(member.Start())
		rig.Eventually(t, "the member votes again", func() bool { return rig.TryHTTP(t, nil, member.Address, "GET /readyz") == http.StatusOK })
	}
	r.Leader()
	status := rig.Printed[report.Status](r, "status")
	if int(status.FailoverCount) != len(status.Failovers) || !strings.Contains(fmt.Sprint(status.Failovers), victim.Address) {
		t.Errorf("the status counts %d failovers, and lists %+v; want that of %s", status.FailoverCount, status.Failovers, victim.Address)
	}
}

func TestACountInTheBodyIsRefusedAndNotIgnored(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	for body, want := range map[string]int{"": 200, "{}": 200, `{"count":10}`: 400, "count=10": 400} {
		for _, address := range []string{r.Store()[0], r.Servers()[0].Address} {
			response := assert.Must(http.Post("http://"+address+"/v1/tenants/1/timestamps", "application/json", strings.NewReader(body)))
			said, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode != want || want == 400 && !strings.Contains(string(said), "?count=") {
				t.Errorf("%s answered the body %q with %d %s; want %d", address, body, response.StatusCode, said, want)
			}
		}
	}
}
