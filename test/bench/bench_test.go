package bench

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/test/rig"
)

const smallLoad = "--clients 5 --rate 500 --warmup 200ms --duration 1s --json"

func TestBenchSeesTheWaitOfAKilledServersTenants(t *testing.T) {
	t.Parallel()
	args := rig.Words("bench --servers 3 --groups 6 --tenants 60 --lease 2s --fault kill --victim-primaries 4 %s", smallLoad)
	var progress strings.Builder
	cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), rig.Environment...), &progress
	output, err := cmd.Output()
	var figures map[string]float64
	if err := errors.Join(err, json.Unmarshal(output, &figures)); err != nil {
		t.Fatalf("tso bench: %v\n%s%s", err, &progress, output)
	}
	if figures["victim_primaries"] != 4 || figures["victim_tenants"] != 40 || figures["unanswered"] != 0 {
		t.Errorf("want a victim with 4 groups and 40 tenants, and every request answered; got %v", figures)
	}
	// No successor may serve while the lease runs, so a short wait is a wrong measurement.
	if wait := figures["victim_longest_wait_ms"]; wait < 500 || wait > float64(rig.Promise.Milliseconds()) {
		t.Errorf("the victim's tenants waited %v ms; want much of the 2 s lease, and at most %v", wait, rig.Promise)
	}
}

func TestBenchLoadsThroughHTTPAndGRPC(t *testing.T) {
	t.Parallel()
	for _, via := range []string{"http", "grpc"} {
		t.Run(via, func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, rig.Words("bench --servers 3 --groups 6 --tenants 60 --via %s %s", via, smallLoad)...)
			cmd.Env = append(os.Environ(), rig.Environment...)
			output, err := cmd.Output()
			var figures map[string]float64
			if err := errors.Join(err, json.Unmarshal(output, &figures)); err != nil || figures["requests"] == 0 || figures["unanswered"] != 0 {
				t.Errorf("tso bench: %v\n%s", err, output)
			}
		})
	}
}

func TestBenchMeasuresClientsWhoseOwnServerIsTheVictim(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	run := func(flags string) (figures map[string]float64) {
		cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, rig.Words("bench --servers 3 --groups 6 --tenants 60 --via http --fault pause --fault-for 2s %s %s", smallLoad, flags)...)
		cmd.Env = append(os.Environ(), rig.Environment...)
		output, err := cmd.Output()
		if err := errors.Join(err, json.Unmarshal(output, &figures)); err != nil || figures["unanswered"] != 0 {
			t.Fatalf("tso bench %s: %v\n%s", flags, err, output)
		}
		return figures
	}
	if direct := run(""); direct["own_server_longest_wait_ms"] < 1000 {
		t.Errorf("a client of the paused server must wait for its timeout of 1 s; got %v", direct)
	}
	if through := run("--agents 2"); through["agent_cpu_us_per_request"] == 0 || through["victim_longest_wait_ms"] == 0 {
		t.Errorf("want the agents' cost, and the waits of the victim's tenants; got %v", through)
	}
}

func TestCheckPassesARecordedRunAndCatchesAPlantedDuplicate(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	recorded, planted := filepath.Join(r.Dir(), "recorded"), filepath.Join(r.Dir(), "planted")
	r.Operate("bench --store %s --history %s %s", r.StoreFlag(), recorded, smallLoad)
	if out := r.Operate("check %s", recorded); !strings.HasPrefix(out, "clean") {
		t.Errorf("tso check printed %q", out)
	}
	calls, err := history.ReadFile(recorded)
	r.Must(err)
	r.Must(history.WriteFile(planted, calls[:1]))
	rig.Rejects(t, r.Cluster, "check "+recorded+" "+planted, calls[0].String())
}

var buildLab = sync.OnceValue(func() error { return rig.GoBuild(".", "-o", rig.Binary+"-lab", "../../cmd/tso-lab") })

// labBinary returns tso-lab. Call it before t.Parallel, like olderBuild.
func labBinary(t *testing.T) string {
	t.Helper()
	rig.LongTest(t)
	if err := buildLab(); err != nil {
		t.Fatal(err)
	}
	return rig.Binary + "-lab"
}

func TestBenchMeasuresGrantsAndConfirmedRequests(t *testing.T) {
	lab := labBinary(t)
	t.Parallel()
	for args, wanted := range map[string][]string{
		"leases --holders 5 --groups 6 --tenants 60": {"routine_round_p50_ms", "confirming_round_p50_ms", "grant_to_echo_cpu"},
		"http --servers 3":                           {"bare_p50_ms", "primary_p50_ms", "forwarded_p50_ms"},
	} {
		cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), lab, rig.Words("bench %s --lease 3s --duration 1s --json", args)...)
		cmd.Env = append(os.Environ(), rig.Environment...)
		output, err := cmd.Output()
		var figures map[string]float64
		err = errors.Join(err, json.Unmarshal(output, &figures))
		for _, name := range wanted {
			if err != nil || figures[name] <= 0 {
				t.Errorf("tso-lab bench %s printed %s, %v; want a figure for %s", args, output, err, name)
			}
		}
	}
}

func TestBenchTimesADrain(t *testing.T) {
	lab := labBinary(t)
	t.Parallel()
	cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), lab, rig.Words("bench transfers drain --servers 3 --groups 6 --tenants 60 %s", smallLoad)...)
	cmd.Env = append(os.Environ(), rig.Environment...)
	output, err := cmd.Output()
	var figures map[string]float64
	if err := errors.Join(err, json.Unmarshal(output, &figures)); err != nil || figures["drain.primaries"] != 6 || figures["drain.took_ms"] == 0 {
		t.Errorf("tso-lab bench transfers printed %s, %v; want the time that 6 primaries took", output, err)
	}
}

func TestBenchMeasuresTheFloorAndWhatClientsCost(t *testing.T) {
	lab := labBinary(t)
	t.Parallel()
	for command, wanted := range map[string]string{
		"--echo":      "server_cpu_times_floor",
		"limit first": "wait_p99_ms",
		"limit idle":  "server_cores",
	} {
		program := rig.Binary
		if strings.HasPrefix(command, "limit") {
			program = lab
		}
		cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), program, rig.Words("bench %s --servers 1 --groups 6 --tenants 60 %s", command, smallLoad)...)
		cmd.Env = append(os.Environ(), rig.Environment...)
		output, err := cmd.Output()
		var figures map[string]float64
		if err := errors.Join(err, json.Unmarshal(output, &figures)); err != nil || figures[wanted] <= 0 || figures["calls_checked"] == 0 {
			t.Errorf("tso bench %s printed %s, %v; want %s", command, output, err, wanted)
		}
	}
}
