package main

import (
	"encoding/json"
	"go/build"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// calmRecord is a run without a fault: four members, one server, and a call a second for each of two tenants.
func calmRecord() *record {
	r := &record{start: time.UnixMilli(1_800_000_000_000)}
	r.states = []state{{stores: [][]string{{"m1", "m2", "m3", "m4"}}}}
	groups := map[uint64]*group{}
	for _, tenant := range []uint64{1, 2, 21, 22, 23, 24, 25, kept} {
		groups[tenant] = &group{ID: tenant, Primary: "s1", Members: []string{"s1"}, Tenants: []uint64{tenant}}
	}
	created := create(kept, kept)
	created.confirmed = true
	r.commands = []command{created}
	for at := time.Second; at < time.Minute; at += time.Second {
		r.samples = append(r.samples, sample{sent: at, done: at, groups: groups})
		for _, tenant := range []uint64{1, 2} {
			r.calls = append(r.calls, call{
				Machine: "c1", Kind: "go", Tenant: tenant, Count: 2, Due: at, Began: at, Asked: at, Done: at + time.Millisecond,
				Outcome: issued, First: timestampAt(r.start.Add(at)),
			})
		}
	}
	return r
}

func TestCalmRecordBreaksNoPromise(t *testing.T) {
	for promise, tally := range judgeRecord(calmRecord(), verdict{}).verdict {
		if tally.Breaches > 0 {
			t.Errorf("promise %s is broken by %s", promise, tally.Examples[0])
		}
	}
}

func TestJudgeFindsEveryPlantedBreach(t *testing.T) {
	if missed := missedPlants(calmRecord()); len(missed) > 0 {
		t.Errorf("the judge missed the breaches of promises %v", missed)
	}
}

func TestServiceIsOwedWheneverAMajorityAndOneServerAreReachable(t *testing.T) {
	for _, c := range []struct {
		name  string
		fault state
		owed  bool
	}{
		{"one member of four is down", state{down: []string{"m1"}}, true},
		{"two are down", state{down: []string{"m1", "m2"}}, false},
		{"the only server is down", state{down: []string{"s1"}}, false},
		{"the client is paused", state{down: []string{"c1"}}, false},
		{"its agents, which the call does not use, are down", state{down: []string{"c1" + agentSuffix}}, true},
		{"one member is hidden from it", state{cuts: []cut{{[]string{"c1"}, []string{"m1"}}}}, true},
		{"the server cannot send to it", state{cuts: []cut{{[]string{"s1"}, []string{"c1"}}}}, false},
	} {
		r := calmRecord()
		c.fault.at, c.fault.stores = 20*time.Second, r.states[0].stores
		r.states = append(r.states, c.fault)
		r.calls = append(r.calls, call{Machine: "c1", Kind: "go", Tenant: 1, Began: 21 * time.Second, Done: 32 * time.Second, Outcome: unanswered})
		if late := judgeRecord(r, verdict{}).breaches(goWait) > 0; late != c.owed {
			t.Errorf("%s, and a call waits 11 s: judged late = %v; want %v", c.name, late, c.owed)
		}
	}
}

func TestVacantSeatCountsAsADeadMember(t *testing.T) {
	members := []string{"m1", "m2", "m3", "m4", "m5", "m6"}
	for size, needed := range map[int]int{3: 3, 4: 3, 5: 4, 6: 4} {
		s := state{stores: [][]string{members[:size]}}
		if !s.together(members[:needed]) || s.together(members[:needed-1]) {
			t.Errorf("of %d members, service must be owed with %d, and not with fewer", size, needed)
		}
	}
}

func TestOnlyASecondStoresAnswerToAClientThatRemembersIsGoingOver(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		call
		wentOver bool
	}{
		"a Go client is served":          {call{Machine: "c2", Kind: "go", Asked: 21 * second, Done: 22 * second, Outcome: issued}, true},
		"an agent finds no such tenant":  {call{Machine: "c2", Kind: "agent-http", Asked: 21 * second, Done: 22 * second, Outcome: unknown}, true},
		"a plain caller is served":       {call{Machine: "c2", Kind: "http-1s", Asked: 21 * second, Done: 22 * second, Outcome: issued}, false},
		"the call was sent before":       {call{Machine: "c2", Kind: "go", Asked: 19 * second, Done: 22 * second, Outcome: issued}, false},
		"the call waits for the healing": {call{Machine: "c2", Kind: "go", Asked: 21 * second, Done: 31 * second, Outcome: issued}, false},
	} {
		r := calmRecord() // Its calls are of c1, which is not cut off.
		r.exile, r.calls = exile{"c2", span{20 * second, 30 * second}}, append(r.calls, c.call)
		if got := judgeRecord(r, verdict{}).breaches(staysWithStore) > 0; got != c.wentOver {
			t.Errorf("%s: judged to have gone over = %v; want %v", name, got, c.wentOver)
		}
	}
}

func TestLagIsJudgedThoughNoLeaderGivesAStatus(t *testing.T) {
	r := calmRecord()
	r.samples = r.samples[:1]
	r.calls[len(r.calls)-1].Tenant = 21
	r.calls[len(r.calls)-1].First -= 1000 << 18
	if got := judgeRecord(r, verdict{}).breaches(noLag); got != 1 {
		t.Errorf("one answer is a second behind, and the judge finds %d", got)
	}
}

func TestCommandsAccountOfItsTenantIsJudgedUnlessAnEarlierOneMayHaveChangedIt(t *testing.T) {
	for _, deleteTimedOut := range []bool{false, true} {
		r, deletion, creation := calmRecord(), remove(kept), create(kept, kept)
		deletion.sent, deletion.done = time.Second, 2*time.Second
		creation.sent, creation.done, creation.confirmed, creation.existed = 3*time.Second, 4*time.Second, true, "false"
		r.commands = append(r.commands, creation)
		if deleteTimedOut {
			r.commands = append(r.commands, deletion)
		}
		if lied := judgeRecord(r, verdict{}).breaches(truthful) > 0; lied == deleteTimedOut {
			t.Errorf("a delete timed out = %v, and a second create calls its tenant new: judged a lie = %v", deleteTimedOut, lied)
		}
	}
}

// Go would let this module import the project's internal packages, since its path lies under the project's.
func TestCheckUsesOnlyWhatAUserCan(t *testing.T) {
	const project = "github.com/ledgerline/tso"
	public := []string{project + "/admin", project + "/clients/safepd"}
	here, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, imported := range slices.Concat(here.Imports, here.TestImports) {
		if strings.HasPrefix(imported, project+"/") && !strings.HasPrefix(imported, project+"/proto/") && !slices.Contains(public, imported) {
			t.Errorf("the check imports %s; a bug there could hide itself", imported)
		}
	}
}

func TestEveryJudgedPromiseIsOnTheList(t *testing.T) {
	list, err := os.ReadFile("PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range promises {
		if !strings.Contains(string(list), "\n| "+p.number+" |") {
			t.Errorf("PROMISES.md has no row for promise %s, %q", p.number, p.text)
		}
	}
}

func TestJudgeFindsEveryPlantedBreachThoughCommandsTouchEveryGroup(t *testing.T) {
	r := calmRecord()
	for tenant := range r.samples[0].groups {
		r.commands = append(r.commands, advance(tenant, 1))
	}
	if missed := missedPlants(r); len(missed) > 0 {
		t.Errorf("the judge missed the breaches of promises %v", missed)
	}
}

func TestLagIsExcusedOnlyWhileItsCauseLasts(t *testing.T) {
	half := []string{"m1", "m2"}
	for _, c := range []struct {
		name            string
		fault           state // From 20 s to 30 s.
		clocksWrong, at time.Duration
		excused         bool
	}{
		{"half of the disks hang", state{down: half, unsaving: half}, 0, 25 * time.Second, true},
		{"they will", state{down: half, unsaving: half}, 0, 15 * time.Second, false},
		{"they did", state{down: half, unsaving: half}, 0, 35 * time.Second, false},
		{"one hangs", state{down: half[:1], unsaving: half[:1]}, 0, 25 * time.Second, false},
		{"half of the members are dead", state{down: half}, 0, 25 * time.Second, false},
		{"most clocks are wrong", state{}, 20 * time.Second, 25 * time.Second, true},
		{"most clocks will be wrong", state{}, 30 * time.Second, 25 * time.Second, false},
	} {
		r := calmRecord()
		c.fault.at, c.fault.stores, r.clocksWrong = 20*time.Second, r.states[0].stores, c.clocksWrong
		r.states = append(r.states, c.fault, state{at: 30 * time.Second, stores: c.fault.stores})
		old := timestampAt(r.start.Add(c.at - 2*time.Second))
		r.calls = append(r.calls, call{Kind: "go", Tenant: 21, Count: 1, Began: c.at, Asked: c.at, Done: c.at, Outcome: issued, First: old})
		if excused := judgeRecord(r, verdict{}).breaches(noLag) == 0; excused != c.excused {
			t.Errorf("%s, and a timestamp is 2 s behind: excused = %v; want %v", c.name, excused, c.excused)
		}
	}
}

func TestOnlyTheBalancersOwnTransferMayFollowAConfirmedMove(t *testing.T) {
	start := calmRecord().start
	for _, c := range []struct {
		name string
		transfer
		explains bool
	}{
		{"moved the tenant", transfer{Time: start.Add(time.Second / 2), Groups: []uint64{7, 1}, Tenants: []json.Number{"1"}}, true},
		{"merged its group", transfer{Time: start.Add(time.Second / 2), Groups: []uint64{7, 1}}, true},
		{"moved another tenant", transfer{Time: start.Add(time.Second / 2), Groups: []uint64{7, 1}, Tenants: []json.Number{"2"}}, false},
		{"merged another group", transfer{Time: start.Add(time.Second / 2), Groups: []uint64{8, 1}}, false},
		{"acted within 20 s of the move", transfer{Time: start.Add(-time.Second), Groups: []uint64{7, 1}}, false},
		{"acted only later", transfer{Time: start.Add(5 * time.Second), Groups: []uint64{7, 1}}, false},
	} {
		r, moved := calmRecord(), move(1, 7)
		moved.sent, moved.confirmed = -balancerCooldown, true
		r.commands, r.balanced = append(r.commands, moved), []transfer{c.transfer}
		if held := judgeRecord(r, verdict{}).breaches(staysDone) == 0; held != c.explains {
			t.Errorf("a moved tenant is in another group, and the balancer %s: held = %v; want %v", c.name, held, c.explains)
		}
	}
}

func TestOnlyACallerThatIsRestartedMayBeRefusedByARestoredCluster(t *testing.T) {
	for _, followed := range []bool{false, true} {
		r := calmRecord()
		r.restoreBegan, r.followed = 20*time.Second, followed
		r.calls = append(r.calls, call{Machine: "c1", Kind: "go", Tenant: 1, Began: 21 * time.Second, Done: 21 * time.Second, Outcome: wrongCluster})
		if broken := judgeRecord(r, verdict{}).breaches(noGuess) > 0; broken != followed {
			t.Errorf("callers must follow = %v, and one finds a wrong cluster: judged a breach = %v", followed, broken)
		}
	}
}
