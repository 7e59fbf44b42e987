package project

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

// fakeKubectl keeps a file for each pod, with the columns that restart.sh asks for. It evicts by a budget of one pod, and notes
// each pod that it stops. A pod with a file in stuck/ is on a dead node, and so never ends.
const fakeKubectl = `#!/bin/sh
stop() {
	echo "$1" >>stopped
	if [ -e "stuck/$1" ]; then echo "$1 old-$1 now False Running <none> 2000"; else echo "$1 new <none> False Running <none> 9999"; fi >"pods/$1"
}
case "$1 $2" in
"get pods") cat pods/* ;;
"get statefulset") ls pods | grep -c "$5" ;;
"delete pod") stop "$5" ;;
"create --raw") pod=$(basename "${3%/eviction}") && ! grep -qv True pods/"${pod%-*}"-* && stop "$pod" ;;
*) exit 9 ;;
esac
`

// fakeSleep lets new pods pass their first probe. They fail it if there is a file named broken.
const fakeSleep = `#!/bin/sh
for file in $(grep -l 9999 pods/*); do
	ready=True && [ ! -e broken ] || ready=False
	echo "$(cut -d' ' -f1,2 "$file") <none> $ready Running <none> 2000" >next && mv next "$file"
done
`

// runRestart runs restart.sh on pods that have a letter each: R is ready, u unready, n too new to be probed, c crashing, and x on
// a dead node. It returns the pods that were stopped, in order, as m0 for the first member and s0 for the first server.
func runRestart(t *testing.T, members, servers string, brokenImage bool, args ...string) (stopped, said string, err error) {
	dir := t.TempDir()
	write := func(name, text string) {
		assert.NoError(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		assert.NoError(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755))
	}
	write("bin/kubectl", fakeKubectl)
	write("bin/sleep", fakeSleep)
	write("stopped", "")
	if brokenImage {
		write("broken", "")
	}
	columns := map[rune]string{
		'R': "True Running <none> 2000", 'u': "False Running <none> 2000", 'x': "False Running <none> 2000",
		'n': "False Running <none> 9999", 'c': "False Running CrashLoopBackOff <none>",
	}
	for set, states := range map[string]string{"tso-store": members, "tso-server": servers} {
		for i, state := range states {
			pod := fmt.Sprint(set, "-", i)
			write("pods/"+pod, fmt.Sprintf("%s old-%[1]s <none> %s\n", pod, columns[state]))
			if state == 'x' {
				write("stuck/"+pod, "")
			}
		}
	}
	cmd := exec.CommandContext(t.Context(), assert.Must(filepath.Abs("../../deploy/kubernetes/restart.sh")), args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATIENCE=4", "PATH="+filepath.Join(dir, "bin")+":"+os.Getenv("PATH"))
	out, err := cmd.CombinedOutput()
	short := strings.NewReplacer("tso-store-", "m", "tso-server-", "s", "\n", " ")
	return strings.TrimSpace(short.Replace(rig.ReadFile(t, filepath.Join(dir, "stopped")))), string(out), err
}

func TestRestartingPodsEndsAndStopsNoneThatTenantsNeed(t *testing.T) {
	for name, c := range map[string]struct {
		members, servers string
		brokenImage      bool
		args             []string
		stops            string
		fails            bool
	}{
		"all are ready":                       {members: "RRRRRR", servers: "RRR", stops: "m5 m4 m3 m2 m1 m0 s2 s1 s0"},
		"every certificate has expired":       {members: "uuuuuu", servers: "uuu", stops: "m5 m4 m3 m2 m1 m0 s2 s1 s0"},
		"they have expired, and a node died":  {members: "uuuuux", servers: "uuu", stops: "m5 m4 m3 m2 m1 m0 s2 s1 s0", fails: true},
		"two members break the budget":        {members: "uuRRRR", servers: "RRR", stops: "m1 m0 m5 m4 m3 m2 s2 s1 s0"},
		"two servers break the budget":        {members: "RRRRRR", servers: "uuR", args: []string{"tso-server"}, stops: "s1 s0 s2"},
		"the other servers' nodes are dead":   {members: "RRRRRR", servers: "xxR", args: []string{"tso-server"}, stops: "s1 s0", fails: true},
		"a member's node is dead":             {members: "xRRRRR", servers: "RRR", stops: "m0", fails: true},
		"members cannot save, but grant":      {members: "uuuRRR", servers: "RRR", fails: true},
		"one of them has crashed":             {members: "cuuRRR", servers: "RRR", stops: "m0 m2 m1 m5 m4 m3 s2 s1 s0"},
		"all serve, and none has been probed": {members: "nnnn", servers: "nn", stops: "m3 m2 m1 m0 s1 s0"},
		"the only server that serves is new":  {members: "uuuu", servers: "un", stops: "s0", fails: true},
		"the new image never gets ready":      {members: "RRRRRR", servers: "RRR", brokenImage: true, stops: "m5", fails: true},
		"there is one server":                 {members: "RRRR", servers: "R", stops: "m3 m2 m1 m0", fails: true},
		"one pod is named":                    {members: "RRRRRR", servers: "RRR", args: []string{"tso-store-1"}, stops: "m1"},
		"a name is misspelt":                  {members: "RRRRRR", servers: "RRR", args: []string{"tso-store", "tso-sever"}, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stopped, said, err := runRestart(t, c.members, c.servers, c.brokenImage, c.args...)
			if stopped != c.stops || (err != nil) != c.fails || strings.Contains(said, "unprobed") {
				t.Errorf("it stopped %q, and ended with %v; want %q, and failure: %v. It said:\n%s", stopped, err, c.stops, c.fails, said)
			}
		})
	}
}

// A rolling update heeds no disruption budget. An apply sets the number of pods to what the files say.
func TestApplyingTheManifestsStopsNoServer(t *testing.T) {
	manifest := rig.ReadFile(t, "../../deploy/kubernetes/server.yaml")
	if !strings.Contains(manifest, "updateStrategy: {type: OnDelete") {
		t.Error("a rolling update would stop the last ready server")
	}
	if strings.Contains(manifest, "replicas:") || deployedNumber(t, "kubernetes/kustomization.yaml", "name: tso-server, count:", 0) < 2 {
		t.Error("kustomization.yaml must be the one place that has the number of servers")
	}
}

// A renewal that left out the keys of added servers would keep their pods from starting.
func TestTheSecretsHaveAKeyForEveryServerAfterScaling(t *testing.T) {
	dir := t.TempDir()
	assert.NoError(os.CopyFS(dir, os.DirFS("../../deploy/kubernetes")))
	scaled := strings.Replace(rig.ReadFile(t, filepath.Join(dir, "kustomization.yaml")), "count: 3", "count: 6", 1)
	assert.NoError(os.WriteFile(filepath.Join(dir, "kustomization.yaml"), []byte(scaled), 0o644))
	for _, args := range [][]string{nil, {"renew"}, {"3", "renew"}} {
		printed, complaint, err := runSecrets(filepath.Join(dir, "secret.sh"), dir, args...)
		if err != nil || !slices.Contains(strings.Fields(printed), "tso-server-5.key:") {
			t.Errorf("secret.sh %v gives the sixth server no key: %s%v", args, complaint, err)
		}
	}
}
