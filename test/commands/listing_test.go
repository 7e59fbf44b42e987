package commands

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// Every command once fetched all the tenants, even to print one line or to say why it waits. A crowd of them then stalled every tenant.
func TestCommandsThatPrintLittleFetchLittleOfALargeCatalog(t *testing.T) {
	rig.LongTest(t)
	if _, err := os.Stat("/proc/self/io"); err != nil {
		lacking.Skip(t, "the kernel does not count what a process reads: %v", err)
	}
	const groups, tenants, little = 5000, 500_000, 128 << 10
	plain := rig.WithoutRaceDetector(t)
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Binary: plain, Lease: rig.LongLease}), T: t}
	r.Operate("init --groups %d --tenants %d", groups, tenants)
	absent, err := r.NewMember()
	r.Must(err)
	bytesRead := func(command, prints string) (count int) {
		// A shell's counts include those of the children that it has waited for.
		script := append([]string{"-c", `"$0" "$@"; cat /proc/$$/io`, plain}, rig.Words("%s --store %s", command, r.StoreFlag())...)
		output, err := exec.CommandContext(t.Context(), "sh", script...).CombinedOutput()
		printed, counts, _ := strings.Cut(string(output), "rchar:")
		if _, badCount := fmt.Sscan(counts, &count); cmp.Or(err, badCount) != nil || !strings.Contains(printed, prints) {
			t.Fatalf("tso %s: %v, %v; it printed %.500q; want %q", command, err, badCount, printed, prints)
		}
		t.Logf("tso %s read %d bytes", command, count)
		return count
	}
	if read := bytesRead("status --json", fmt.Sprintf(",%d]", tenants)); read < tenants {
		t.Fatalf("a list of all the tenants took %d bytes, so the count misses what comes from the store", read)
	}
	server := r.Servers()[0].Address
	for command, prints := range map[string]string{
		"status": "tenants", "tenant show 7": "Tenant 7 is in group", "group show 7": "Group 7", "server show " + server: "It is primary of",
		"member list": "leader", "server list": server, "top --json": `"servers"`, "events": "init", "upgrade status": server,
		"tenant limit 7 --requests 1000": "limited tenant 7", "member add --timeout 5s " + absent.Address: "is waiting",
	} {
		if read := bytesRead(command, prints); read > little {
			t.Errorf("tso %s read %d bytes; want at most %d", command, read, little)
		}
	}
}

// listedTenants returns the tenants that a command prints as JSON, sorted, whether they are listed by themselves or in groups.
func listedTenants(output string) (tenants []uint64, _ error) {
	var listed struct {
		Groups  []cluster.Group
		Tenants []report.Tenant
	}
	err := json.Unmarshal([]byte(output), &listed)
	for _, g := range listed.Groups {
		tenants = append(tenants, g.Tenants...)
	}
	slices.Sort(tenants)
	return append(tenants, report.List(listed.Tenants, func(t report.Tenant) uint64 { return uint64(t.ID) })...), err
}

func TestEveryListHasEachTenantOnceThroughMovesMergesAndChangesOfLeader(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	const groups, tenants, rounds = 1500, 60_000, 3
	c := rig.StartCluster(t, rig.Secure)
	run := func(format string, args ...any) {
		t.Helper()
		if _, err := c.Run(rig.Deadline(t, rig.Patience), rig.Words(format, args...)...); err != nil {
			t.Fatal(err)
		}
	}
	run("init --groups %d --tenants %d", groups, tenants)

	var lists atomic.Int32
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for _, command := range []string{"status --json", "group list --json", "tenant list --json"} {
		reading.Go(func() {
			for ctx.Err() == nil {
				output, err := c.Run(t.Context(), strings.Fields(command)...)
				if got, badJSON := listedTenants(output); err != nil || !slices.Equal(got, rig.UpTo(tenants)) {
					t.Errorf("tso %s listed %d tenants: %v, %v; want each of %d once", command, len(got), err, badJSON, tenants)
					return
				}
				lists.Add(1)
			}
		})
	}
	for step := 1; step <= 10*rounds; step++ { // Tenants pass in both directions between the first groups and the last.
		first, last := step, groups-step
		run("tenant move %d --to %d", last, first)
		run("group merge %d --into %d", first, last)
		run("group split %d --tenants %d", last, first)
		if step%10 == 5 {
			status, err := c.WaitStatus(rig.Deadline(t, rig.Patience), func(s cluster.Status) error {
				if s.Store.Leader == "" {
					return errors.New("no leader")
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			leader := c.Process(status.Store.Leader)
			leader.Kill()
			if err := cmp.Or(leader.Start(), leader.WaitReady(rig.Deadline(t, rig.Patience))); err != nil {
				t.Fatal(err)
			}
		}
	}
	if lists.Load() < rounds {
		t.Errorf("only %d lists were made meanwhile", lists.Load())
	}
}

// withoutFigures returns decoded JSON, without the fields that change by themselves.
func withoutFigures(value any) any {
	switch v := value.(type) {
	case []any:
		return report.List(v, withoutFigures)
	case map[string]any:
		for _, field := range strings.Fields("ceiling lead_ms silence_ms revision time rate usage") {
			delete(v, field)
		}
		if events, isList := v["events"].([]any); isList { // A slowdown is as passing as a figure, and only this build prints it.
			v["events"] = slices.DeleteFunc(events, func(event any) bool {
				return slices.Contains(slowdown.Kinds, fmt.Sprint(event.(map[string]any)["kind"]))
			})
		}
		for field := range v {
			v[field] = withoutFigures(v[field])
		}
	}
	return value
}

// extends reports whether decoded JSON differs from an older build's only by having more fields.
func extends(newer, older any) bool {
	switch old := older.(type) {
	case []any:
		list, isList := newer.([]any)
		return isList && slices.EqualFunc(list, old, extends)
	case map[string]any:
		object, _ := newer.(map[string]any)
		for field := range old {
			if !extends(object[field], old[field]) {
				return false
			}
		}
		return true
	}
	return reflect.DeepEqual(newer, older)
}

func TestReleasedCommandsAndThisBuildsReadTheSameFromEitherStore(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		released, _ := rig.BuildRelease(t, dir)
		for name, store := range map[string]string{"released store": released, "new store": rig.Binary} {
			t.Run(name, func(t *testing.T) {
				r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: store, Secure: true, Lease: rig.LongLease}, Groups: 12, Idle: true})
				r.Operate("tenant limit 7 --requests 1000")
				read := func(tso, command string) (decoded any) {
					output, err := exec.CommandContext(t.Context(), tso, rig.Words("%s --json --store %s --tls %s", command, r.StoreFlag(), r.Credentials().Dir())...).Output()
					r.Must(cmp.Or(err, json.Unmarshal(output, &decoded)))
					return withoutFigures(decoded)
				}
				server := r.Servers()[0].Address
				for _, command := range []string{
					"status", "tenant list", "tenant list --group 7", "tenant list --server " + server, "group list", "group list --server " + server,
					"server list", "member list", "tenant show 7", "group show 7", "server show " + server, "events", "upgrade status",
				} {
					if want, got := read(released, command), read(rig.Binary, command); !extends(got, want) {
						t.Errorf("tso %s prints\n%v\nand the release's\n%v", command, got, want)
					}
				}
			})
		}
	})
}
