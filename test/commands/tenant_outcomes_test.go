package commands

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// tenantOutcome is what `tso tenant create` and `tso tenant delete` print.
type tenantOutcome struct {
	Bound                     uint64 `json:"bound,string"`
	Created, Existed, Deleted []uint64
	DeletedBefore             []uint64 `json:"deleted_before"`
}

func TestADeleteInTheWrongClusterGivesNoBound(t *testing.T) {
	source := rig.Start(t, rig.Shape{Idle: true})
	destination := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	destination.Operate("init --groups 1 --tenants 1")
	source.Operate("tenant create 500 --must-be-new --above %d", source.Get(1)+rig.Hour)
	last := source.Get(500)

	for range 2 {
		for _, command := range []string{"tenant delete 500", "tenant delete 1 500 --json", "tenant delete 500 --dry-run"} {
			rig.Rejects(t, destination.Cluster, command, "no record of tenant 500")
		}
	}
	destination.Get(1)
	rig.Rejects(t, destination.Cluster, "tenant delete 500 --must-exist", "has no tenant 500")

	if said := rig.Printed[tenantOutcome](source, "tenant delete 500 --must-exist"); said.Bound < last || len(said.Deleted) != 1 {
		t.Errorf("the tenant had %d, and its delete printed %+v", last, said)
	}
	rig.Rejects(t, source.Cluster, "tenant delete 500 --must-exist", "leave out --must-exist")
	source.Prints("tenant delete 500", "changed nothing")
	if said := rig.Printed[tenantOutcome](source, "tenant delete 500"); said.Bound < last || len(said.Deleted) != 0 || len(said.DeletedBefore) != 1 {
		t.Errorf("the tenant had %d, and a repeated delete printed %+v", last, said)
	}
}

func TestACreateSaysWhichTenantsExisted(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Prints("tenant create 1", "changed nothing: tenant 1 existed already")
	r.Prints("tenant create 1 500 --dry-run", "created tenant 500\ntenant 1 existed already")
	rig.Rejects(t, r.Cluster, "tenant create 1 500 --must-be-new", "tenant 1 exists already")
	rig.Rejects(t, r.Cluster, "tenant create 1 500 --must-be-new --dry-run", "tenant 1 exists already")
	if said := rig.Printed[tenantOutcome](r, "tenant create 1 500"); !slices.Equal(said.Created, []uint64{500}) || !slices.Equal(said.Existed, []uint64{1}) {
		t.Errorf("the command printed %+v", said)
	}
	r.Prints(fmt.Sprint("tenant create 500 --above ", r.Get(500)), "changed nothing: tenant 500 existed already")
	ahead := r.Get(1) + rig.Hour
	for _, flag := range []string{"", "--dry-run", "--force"} {
		rig.Rejects(t, r.Cluster, fmt.Sprintf("tenant create 500 501 --above %d %s", ahead, flag), "tso tenant advance")
	}
	if r.Get(500) > ahead {
		t.Error("a create has advanced a tenant that existed")
	}
	r.Operate("tenant create 501 --must-be-new")
}

func TestOneOfManyCreatesWinsATenantThoughLeadersDie(t *testing.T) {
	const rivals = 4
	r := rig.Start(t, rig.Shape{})
	for tenant := uint64(500); tenant < 504; tenant++ {
		command := rig.Words("tenant create %d --must-be-new --above %d", tenant, tenant%2*(r.Get(1)+rig.Hour))
		leader, results := r.Leader(), make(chan error, rivals)
		for range rivals {
			go func() {
				_, err := r.Run(rig.Deadline(t, rig.Patience), command...)
				results <- err
			}()
		}
		winners := 0
		for i := range rivals {
			if err := <-results; err == nil {
				winners++
			} else if !strings.Contains(err.Error(), "exists already") {
				t.Error(err)
			}
			if i == 0 {
				leader.Kill()
			}
		}
		if winners != 1 {
			t.Errorf("%d commands were told that they made tenant %d", winners, tenant)
		}
		r.Restart(leader)
	}
}

// An `any` holds a JSON number as a double, as JavaScript and jq do.
func TestAReaderOfDoublesGetsEveryTenantsID(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	large := []string{"9007199254740992", "9007199254740993", "18446744073709551615"}
	r.Operate("tenant create %s --group 1 --above %d", strings.Join(large, " "), r.Get(1)+rig.Hour)
	r.Operate("tenant limit %s --values 1000", large[1])

	for _, query := range []string{"?tenant=", "?find="} {
		if page := rig.Fetch(t, "http://"+r.Leader().Address+"/"+query+large[1]); !strings.Contains(page, large[1]+"</") {
			t.Errorf("the status page does not show the tenant under %s", query)
		}
	}

	var inspect func(value any) (found bool)
	inspect = func(value any) (found bool) {
		switch value := value.(type) {
		case float64:
			if value >= 1<<53 {
				t.Errorf("%.0f was printed as a number", value)
			}
		case string:
			found = value == large[1]
		case []any:
			for _, element := range value {
				found = inspect(element) || found
			}
		case map[string]any:
			for _, field := range value {
				found = inspect(field) || found
			}
		}
		return found
	}
	for _, command := range []string{
		"status", "tenant list", "group list", "group show 1", "events", "tenant show ID", "top --tenant ID", "events --tenant ID",
		"tenant move ID --to 2 --dry-run", "tenant create ID", "tenant delete ID",
	} {
		if !inspect(rig.Printed[any](r, strings.ReplaceAll(command, "ID", large[1]))) {
			t.Errorf("tso %s did not print the tenant's ID", command)
		}
	}
	if r.StatusNow().GroupOf(1<<53).ID != 1 {
		t.Error("the tools that read the status lost a tenant")
	}

	history := filepath.Join(t.TempDir(), "history.jsonl")
	r.Must(os.WriteFile(history, []byte(`{"tenant": "9007199254740993", "first": "7", "sent_ns": 1, "received_ns": 2}
{"tenant": 9007199254740992, "first": "7", "sent_ns": 3, "received_ns": 4}`), 0o600))
	if out, err := exec.Command(rig.Binary, "check", history).CombinedOutput(); err != nil || !strings.Contains(string(out), "for 2 tenants") {
		t.Errorf("tso check printed %s, %v", out, err)
	}
}
