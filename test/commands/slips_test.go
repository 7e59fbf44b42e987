package commands

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/test/rig"
)

func TestAUnixTimeIsNotTakenForATimestamp(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	now := time.Now()
	for unit, number := range map[string]int64{"seconds": now.Unix(), "milliseconds": now.UnixMilli(), "microseconds": now.UnixMicro(), "nanoseconds": now.UnixNano()} {
		for _, command := range []string{"create 9000 --above", "create 9000 --dry-run --above", "create 9000 --must-be-new --above", "advance 1 --to"} {
			rig.Rejects(t, r.Cluster, fmt.Sprint("tenant ", command, " ", number), "looks like Unix "+unit)
		}
	}
	bounds, err := r.Library.Bounds(rig.Deadline(t, rig.Patience))
	if err != nil || uint64(bounds.Max) > r.Get(1)+rig.Hour {
		t.Errorf("the bounds are %v, %v", bounds, err)
	}
	r.Operate("tenant create 9000 --must-be-new --force --above %d", now.UnixNano())
}

func TestNoErrorAdvisesASecondOracleForATenantThatHasLeft(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Operate("tenant create 500")
	r.Operate("tenant delete 500")
	for _, command := range []string{"get 500", "tenant show 500", "top --tenant 500", "tenant move 500 --to 1", "tenant limit 500 --values 1", "tenant create 500 --must-be-new"} {
		rig.Rejects(t, r.Cluster, command, "it was deleted at 2")
	}
	ctx := rig.Deadline(t, rig.Patience)
	operator, err := admin.New([]string{r.StoreFlag()})
	r.Must(err)
	defer operator.Close()
	if _, err := operator.Tenant(ctx, tso.TenantID(500)); !errors.Is(err, admin.ErrNotFound) || !strings.Contains(err.Error(), "it was deleted at") {
		t.Errorf("the package admin said %v", err)
	}
	for _, p := range r.Processes() {
		said := rig.PostOnce(ctx, "http://"+p.Address+"/v1/tenants/500/timestamps").Error
		if strings.Contains(said, "tenant create") || !strings.Contains(said, "`tso tenant show 500` says if it was deleted") {
			t.Errorf("%v said %q", p, said)
		}
	}
}

// withVariables runs the command in a directory, and returns all that it printed.
func withVariables(t *testing.T, dir, command string, variables ...string) (string, error) {
	cmd := exec.CommandContext(rig.Deadline(t, rig.Promise), rig.Binary, strings.Fields(command)...)
	cmd.Dir, cmd.Env = dir, variables
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func TestSettingsAreReadAsTheyWereMeant(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	store := `TSO_STORE="` + r.StoreFlag() + `" # all four` + "\r"
	for _, count := range []string{`"10"`, "'10'\r", "010", "10 # a batch", "\ufeff10 "} {
		said, err := withVariables(t, "", "get 1", store, "TSO_COUNT="+count, `TSO_JSON="true"`, `TSO_CLUSTER=""`, "TSO_VERSION=1", "TSO_TLS_PORT=1")
		if err != nil || !strings.Contains(said, `"count":10,`) {
			t.Errorf("a count of %q gave %s, %v", count, said, err)
		}
	}

	server, dir := r.Servers()[0], filepath.Join(t.TempDir(), "data")
	server.Kill()
	server.Args = append(server.Args, "--zone", `"far" # rack 4`)
	server.Env = append(server.Env, `TSO_DATA="`+dir+`"`)
	r.Restart(server)
	rig.Eventually(t, "the server is in its zone, and uses its directory", func() bool {
		_, err := os.Stat(dir)
		return err == nil && strings.Contains(r.Operate("server list --json"), `"zone":"far"`)
	})
}

func TestADoubtfulSettingIsRefusedWithTheReason(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, `"old"`), 0o700); err != nil {
		t.Fatal(err)
	}
	for variable, reason := range map[string]string{
		`TSO_ZONE="z0`: "stray quote", "TSO_ZONE=rack #4": "may be a comment", "TSO_ZONE=$(ZONE)": "expanded", "TSO_DATA=~/tso": "expanded",
		"TSO_ZONE=z0\nTSO_DATA=d": "more than one line", `TSO_DATA="old"`: "may hold the data",
		"TSO_ZOEN=z0": "name it TSO_ZONE", "\ufeffTSO_ZONE=z0": "name it TSO_ZONE", "TSO_DATA_DIR=d": "name it TSO_DATA", "tso_cluster=1": "name it TSO_CLUSTER",
	} {
		said, err := withVariables(t, dir, "serve --listen 127.0.0.1:0 --store 127.0.0.1:1", variable, "XDG_STATE_HOME="+dir)
		if err == nil || !strings.Contains(said, reason) {
			t.Errorf("%q gave %.200s, %v; want a mention of %q", variable, said, err, reason)
		}
	}
}
