package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestAFailoverIsToldInTheLogTheStatusAndTheMetrics(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease, MemberFlags: []string{"--log-format", "json"}}})
	r.says("status", "All is well.")
	victim := r.primary(1)
	r.says("tenant show 4", "Tenant 4 is in group 1, which is served by "+victim.Address+".")

	victim.Kill()
	r.servesAll()
	successor := r.primary(1)
	eventually(t, "the store's logs tell of it, in two lines", func() bool {
		return slices.Equal(r.failoverLog(victim), []string{"failover begins", "failover done"})
	})

	r.says("status", "! Down: server "+victim.Address)
	r.says("group show 1", "Group 1 is served by "+successor.Address+" (one live standby).")
	r.says("server show "+victim.Address, "Server "+victim.Address+" is down.")
	rejects(t, r.Cluster, "tenant show 999", "tso tenant create 999")
	eventually(t, "the failover is timed", func() bool {
		return scrape(t, r.leader())["tso_last_failover_seconds"] >= longLease.Seconds()*0.9
	})
}

// failoverLog returns the openings of what the members have logged of a server's failover.
func (r *rig) failoverLog(server *cluster.Process) (openings []string) {
	for _, member := range r.Members() {
		for line := range strings.Lines(member.Log()) {
			var entry struct{ Msg, Server string }
			r.must(json.Unmarshal([]byte(line), &entry))
			if opening, _, _ := strings.Cut(entry.Msg, ":"); entry.Server == server.Address && strings.HasPrefix(opening, "failover") {
				openings = append(openings, opening)
			}
		}
	}
	return slices.Sorted(slices.Values(openings))
}

// says repeats a command until its output begins with opening.
func (r *rig) says(command, opening string) {
	r.t.Helper()
	eventually(r.t, fmt.Sprintf("`tso %s` begins with %q", command, opening), func() bool { return strings.HasPrefix(r.run("%s", command), opening) })
}

func TestAServerGoesOnServingWhateverBecomesOfItsLog(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"stalled", "closed"} {
		t.Run(fate, func(t *testing.T) {
			r := start(t, shape{Config: cluster.Config{Servers: 1}, idle: true})
			reader, stderr, err := os.Pipe()
			r.must(err)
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
			mute := exec.CommandContext(t.Context(), binary, only.Args...)
			mute.Env, mute.Stderr = append(os.Environ(), environment...), stderr
			r.must(mute.Start())
			r.servesAll()

			mute.Process.Signal(os.Interrupt)
			r.must(mute.Wait())
			r.restart(only)
		})
	}
}

func TestASlowCommandSaysWhatItWaitsFor(t *testing.T) {
	longTest(t)
	r := start(t, shape{idle: true})
	absent := without(r.Members(), r.leader())
	for _, member := range absent {
		member.Kill()
	}
	r.await("the store has no leader", func(s cluster.Status) bool { return s.Store.Leader == "" })
	rejects(t, r.Cluster, "tenant move 1 --to 2 --timeout 6s", "s. The store has no leader")
	r.restart(absent...)
}

func TestTheShellCompletesCommandsAndFlags(t *testing.T) {
	r := start(t, shape{idle: true})
	r.prints("completion bash", "__complete")
	r.prints("__complete server dr", "drain\t")
	r.prints("__complete tenant move 1 --dry", "--dry-run\t")
}

func TestProfilesAreServedOnlyWhereAsked(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{ServerFlags: []string{"--pprof", "127.0.0.1:0"}}, idle: true})
	server := r.Servers()[0]
	awaitLog(t, server, "serving profiles")
	url := regexp.MustCompile(`url=(\S+)`).FindStringSubmatch(server.Log())[1]
	if profile := fetch(t, url+"heap?debug=1"); !strings.HasPrefix(profile, "heap profile") {
		t.Errorf("%sheap holds %.100q", url, profile)
	}
	rejects(t, r.Cluster, "serve --listen 127.0.0.1:1 --pprof :6060", "not a loopback")
}

func TestEveryViewSaysWhenNoLeaderHasConfirmedIt(t *testing.T) {
	longTest(t)
	r := start(t, shape{idle: true})
	absent := without(r.Members(), r.leader())
	killAll(absent)
	r.await("the store has no leader", func(s cluster.Status) bool { return s.Store.Leader == "" })
	for _, view := range []string{"upgrade status", "member list", "tenant show 1", "events", "top"} {
		printed, err := exec.Command(binary, words("%s --store %s", view, r.StoreFlag())...).CombinedOutput()
		if err != nil || !strings.Contains(string(printed), "leader did not answer") {
			t.Errorf("tso %s: %v; it printed:\n%s", view, err, printed)
		}
	}
	r.restart(absent...)
}
