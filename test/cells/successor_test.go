package cells

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestCallersFollowRestoresOfTheirCluster(t *testing.T)         { followRestores(t, false) }
func TestCallersFollowRestoresOfTheirClusterUnderTLS(t *testing.T) { followRestores(t, true) }

// The second restore is of the same file, so its cluster has never heard of the first one's.
func followRestores(t *testing.T, secure bool) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Config: cluster.Config{Secure: secure}, Groups: 2, Tenants: 4})
	agent := f.runAgent("--manage")
	callers := everyCaller(f.Rig, f.dialAll(), agent)
	callEach(f.Rig, callers, 1)
	expectManaged(t, agent, "GET 1", http.StatusOK)
	founder, file := f.OwnCluster(), f.TakeBackup()

	for range 2 {
		wipe(f.Rig)
		f.Operate(rig.RestoreCommand, file, "none")
		f.ServesAll()
		callers = append(callers, byGo(f.dialAll())) // It knows only of restored clusters.
		rig.Eventually(t, "the agent is ready", func() bool { return rig.TryHTTP(t, nil, agent.Address, "GET /readyz") == http.StatusOK })
		callEach(f.Rig, callers, 1, 2)
		expectManaged(t, agent, "GET 1", http.StatusOK)
	}

	agent.Kill()
	f.Must(agent.Start())
	f.Must(agent.WaitReady(rig.Deadline(t, rig.Patience)))
	f.CallOnce(0, openFrames(f.Rig, agent, founder).next, 1)
}

func TestCallersFollowNoDrillAndNeverReturnToTheOldCluster(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	agent := f.runAgent()
	callers := []rig.PlainCall{byGo(f.dialAll()), byHTTP(agent)}
	callEach(f.Rig, callers, 1)
	getNothing := func(from string) {
		for i, call := range callers {
			if got, err := call(rig.Deadline(t, rig.Stall), 1); err == nil {
				t.Fatalf("caller %d got %d from %s", i, got, from)
			}
		}
	}
	file := f.TakeBackup()
	rig.KillAll(f.Processes())
	swapDisks(f.Rig)

	wipe(f.Rig)
	f.Operate("restore %s --drill --advanced-to none", file)
	getNothing("a drill")

	wipe(f.Rig)
	f.Operate(rig.RestoreCommand, file, "none")
	callEach(f.Rig, callers, 1)

	// The servers lose their files too, so that nothing but the callers themselves knows of the restore.
	rig.KillAll(f.Processes())
	swapDisks(f.Rig)
	f.Restart(f.Processes()...)
	f.Get(1)
	getNothing("the old cluster")

	rig.KillAll(f.Processes())
	swapDisks(f.Rig)
	f.Restart(f.Processes()...)
	callEach(f.Rig, callers, 1)
}

// swapDisks exchanges the files of a stopped cluster's processes for those that it last set aside, if any.
func swapDisks(r *rig.Rig) {
	for _, p := range r.Processes() {
		dir := p.DataDir
		if dir == "" {
			dir = rig.StateDirOf(p)
		}
		r.Must(os.MkdirAll(dir+".aside", 0o700))
		r.Must(os.MkdirAll(dir, 0o700))
		r.Must(os.Rename(dir, dir+".moving"))
		r.Must(os.Rename(dir+".aside", dir))
		r.Must(os.Rename(dir+".moving", dir+".aside"))
	}
}

// expectManaged makes a call such as "PUT 7/limit {...}" at an agent, and returns the body of the answer.
func expectManaged(t *testing.T, agent *cluster.Process, call string, want int) string {
	t.Helper()
	words := append(strings.SplitN(call, " ", 3), "")
	url := fmt.Sprintf("http://%s/v1/tenants/%s", agent.Address, words[1])
	request := assert.Must(http.NewRequestWithContext(rig.Deadline(t, time.Minute), words[0], url, strings.NewReader(words[2])))
	response := assert.Must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	body := assert.Must(io.ReadAll(response.Body))
	if response.StatusCode != want {
		t.Errorf("%s got %d %s; want %d", call, response.StatusCode, body, want)
	}
	return string(body)
}

func TestCallersFindASuccessorThroughTheOldServers(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Groups: 2, Tenants: 4})
	callers := []rig.PlainCall{byGo(f.dialAll()), openFrames(f.Rig, f.runAgent(), 0).next}
	callEach(f.Rig, callers, 1)
	next := f.ReplaceBy(rig.StartCluster(t, cluster.Config{Servers: 1}))
	for _, p := range f.Servers() {
		p.Args[slices.Index(p.Args, "--store")+1] = next.StoreFlag()
		f.Must(p.Start())
		f.Must(p.WaitReady(rig.Deadline(t, rig.Patience)))
	}
	callEach(f.Rig, callers, 1, 2)
	f.ContinuesOn(next.Cluster)
}

func TestCallersFindASuccessorAtAddressesThatTheOldStoreHadLeftUnderTLS(t *testing.T) {
	rig.LongTest(t)
	f := startFleet(t, 1, rig.Shape{Config: rig.Secure, Groups: 2, Tenants: 4})
	first, agent := f.Members(), f.runAgent()
	caller := []rig.PlainCall{openFrames(f.Rig, agent, 0).next}
	callEach(f.Rig, caller, 1)
	args := make([][]string, len(first))
	for i, p := range first {
		args[i] = slices.Clone(p.Args)
		f.Must(f.ReplaceMember(rig.Deadline(t, rig.Patience), p))
	}
	rig.Eventually(t, "the agent has left the first addresses", func() bool {
		callEach(f.Rig, caller, 1)
		log := agent.Log()
		latest, _, _ := strings.Cut(log[strings.LastIndex(log, "new members")+1:], "\n")
		return strings.HasPrefix(latest, "ew members") && !slices.ContainsFunc(first, func(p *cluster.Process) bool { return strings.Contains(latest, p.Address) })
	})
	file, server := f.TakeBackup(), assert.Must(f.AddServer(rig.Deadline(t, rig.Patience))) // No client knows of that server.
	rig.KillAll(f.Processes())

	var store []string
	for i, p := range first {
		p.Args, store = args[i], append(store, p.Address)
		f.Must(os.RemoveAll(p.DataDir))
		f.Must(p.Start())
	}
	server.Args[slices.Index(server.Args, "--store")+1] = strings.Join(store, ",")
	f.Must(os.RemoveAll(rig.StateDirOf(server)))
	f.Must(server.Start())
	f.Must(server.WaitReady(rig.Deadline(t, rig.Patience)))
	f.Operate(rig.RestoreCommand+" --store %s", file, "none", strings.Join(store, ","))
	callEach(f.Rig, caller, 1, 2)
	f.Tenants = nil
}
