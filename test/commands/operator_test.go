package commands

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestAFailoverIsToldInTheLogTheStatusAndTheMetrics(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, MemberFlags: []string{"--log-format", "json"}}})
	says(r, "status", "All is well.")
	victim := r.Primary(1)
	says(r, "tenant show 4", "Tenant 4 is in group 1, which is served by "+victim.Address+".")

	victim.Kill()
	r.ServesAll()
	successor := r.Primary(1)
	rig.Eventually(t, "the store's logs tell of it, in two lines", func() bool {
		return slices.Equal(failoverLog(r, victim), []string{"failover begins", "failover done"})
	})

	says(r, "status", "! Down: server "+victim.Address)
	says(r, "group show 1", "Group 1 is served by "+successor.Address+" (one live standby).")
	says(r, "server show "+victim.Address, "Server "+victim.Address+" is down.")
	rig.Rejects(t, r.Cluster, "tenant show 999", "there is no tenant 999; check the ID and the cluster")
	rig.Eventually(t, "the failover is timed", func() bool {
		return rig.Scrape(t, r.Leader())["tso_last_failover_seconds"] >= rig.LongLease.Seconds()*0.9
	})
}

// failoverLog returns the openings of what the members have logged of a server's failover.
func failoverLog(r *rig.Rig, server *cluster.Process) (openings []string) {
	for _, member := range r.Members() {
		for line := range strings.Lines(member.Log()) {
			var entry struct{ Msg, Server string }
			r.Must(json.Unmarshal([]byte(line), &entry))
			if opening, _, _ := strings.Cut(entry.Msg, ":"); entry.Server == server.Address && strings.HasPrefix(opening, "failover") {
				openings = append(openings, opening)
			}
		}
	}
	return slices.Sorted(slices.Values(openings))
}

// says repeats a command until its output begins with opening.
func says(r *rig.Rig, command, opening string) {
	r.T.Helper()
	rig.Eventually(r.T, fmt.Sprintf("`tso %s` begins with %q", command, opening), func() bool { return strings.HasPrefix(r.Operate("%s", command), opening) })
}

func TestAServerGoesOnServingWhateverBecomesOfItsLog(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"stalled", "closed"} {
		t.Run(fate, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 1}, Idle: true})
			reader, stderr, err := os.Pipe()
			r.Must(err)
			defer reader.Close()
			defer stderr.Close()
			if fate == "closed" {
				reader.Close()
			} else {
				stderr.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
				stderr.Write(make([]byte, 4<<20)) // More than any pipe holds.
			}

			// It cannot register, or take a group over, without logging under its core's lock.
			only := r.Servers()[0]
			only.Kill()
			mute := exec.CommandContext(t.Context(), rig.Binary, only.Args...)
			mute.Env, mute.Stderr = append(os.Environ(), rig.Environment...), stderr
			r.Must(mute.Start())
			r.ServesAll()

			mute.Process.Signal(os.Interrupt)
			r.Must(mute.Wait())
			r.Restart(only)
		})
	}
}

func TestASlowCommandSaysWhatItWaitsFor(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	absent := rig.Without(r.Members(), r.Leader())
	for _, member := range absent {
		member.Kill()
	}
	r.Await("the store has no leader", func(s cluster.Status) bool { return s.Store.Leader == "" })
	rig.Rejects(t, r.Cluster, "tenant move 1 --to 2 --timeout 6s", "s. The store has no leader")
	r.Restart(absent...)
}

func TestTheShellCompletesCommandsAndFlags(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Prints("completion bash", "__complete")
	r.Prints("__complete server dr", "drain\t")
	r.Prints("__complete tenant move 1 --dry", "--dry-run\t")
}

func TestProfilesAreServedOnlyWhereAsked(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{ServerFlags: []string{"--pprof", "127.0.0.1:0"}}, Idle: true})
	server := r.Servers()[0]
	rig.AwaitLog(t, server, "serving profiles")
	url := regexp.MustCompile(`url=(\S+)`).FindStringSubmatch(server.Log())[1]
	if profile := rig.Fetch(t, url+"heap?debug=1"); !strings.HasPrefix(profile, "heap profile") {
		t.Errorf("%sheap holds %.100q", url, profile)
	}
	rig.Rejects(t, r.Cluster, "serve --listen 127.0.0.1:1 --pprof :6060", "not a loopback")
}

func TestEveryViewSaysWhenNoLeaderHasConfirmedIt(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	absent := rig.Without(r.Members(), r.Leader())
	rig.KillAll(absent)
	r.Await("the store has no leader", func(s cluster.Status) bool { return s.Store.Leader == "" })
	run := func(command string) (output, diagnostics string, _ error) {
		var stderr strings.Builder
		cmd := exec.Command(rig.Binary, rig.Words("%s --store %s", command, r.StoreFlag())...)
		cmd.Stderr = &stderr
		stdout, err := cmd.Output()
		return string(stdout), stderr.String(), err
	}
	var views sync.WaitGroup
	for _, view := range []string{
		"upgrade status", "member list", "server list", "group list", "tenant list", "tenant show 1", "group show 1",
		"server show " + r.Servers()[0].Address, "events", "top",
	} {
		views.Go(func() {
			if output, said, err := run(view + " --timeout 10s"); err == nil || output != "" || !strings.Contains(said, "--stale-ok") {
				t.Errorf("tso %s: %v; want a failure that names --stale-ok. It printed:\n%s%s", view, err, output, said)
			}
			if _, said, err := run(view + " --stale-ok"); err != nil || !strings.Contains(said, "leader did not answer") {
				t.Errorf("tso %s --stale-ok: %v; it printed:\n%s", view, err, said)
			}
			var fields map[string]any
			output, said, err := run(view + " --stale-ok --json")
			if err != nil || json.Unmarshal([]byte(output), &fields) != nil || fields["unconfirmed"] != true || len(fields) < 2 {
				t.Errorf("tso %s --stale-ok --json: %v; it printed:\n%s%s", view, err, output, said)
			}
		})
	}
	views.Wait()
	if _, said, err := run("status"); err != nil {
		t.Errorf("tso status: %v; it printed:\n%s", err, said)
	}
	r.Restart(absent...)
}
