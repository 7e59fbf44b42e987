package chaos

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

var store = []string{"a", "b", "c", "d"}

func seconds(start, end time.Duration) span { return span{start * time.Second, end * time.Second} }

func fault(during span, impaired ...string) *Fault { return &Fault{span: during, Impaired: impaired} }

func call(during span, first uint64, outcome history.Outcome) history.Call {
	return history.Call{Tenant: 1, First: first, Count: 1, Due: during.Start, Sent: during.Start, Received: during.End, Outcome: outcome}
}

func TestWaitIsExcusedOnlyWhileNoMajorityOrNoMemberIsReachable(t *testing.T) {
	for _, c := range []struct {
		scenario string
		faults   []*Fault
		members  []string
		want     time.Duration
	}{
		{"nothing is broken", nil, nil, 20},
		{"a minority and two servers are down", []*Fault{fault(seconds(0, 20), "a", "s1", "s2")}, nil, 20},
		{"a majority is down for a while", []*Fault{fault(seconds(1, 12), "a", "b")}, nil, 8},
		{"a majority goes down late", []*Fault{fault(seconds(11, 19), "a", "b")}, nil, 11},
		{"one member fails after another", []*Fault{fault(seconds(0, 9), "a"), fault(seconds(7, 20), "b")}, nil, 11},
		{"the same member fails twice", []*Fault{fault(seconds(0, 9), "a"), fault(seconds(7, 20), "a")}, nil, 20},
		{"what may be its whole group is down", []*Fault{fault(seconds(0, 15), "s1", "s2", "s3")}, nil, 5},
		{"one of its group is known to be spared", []*Fault{fault(seconds(0, 15), "s1", "s2", "s3")}, []string{"s1", "s4"}, 20},
	} {
		e := &Episode{Faults: c.faults, members: map[uint64][]string{1: c.members}}
		err := e.checkRecovery([]history.Call{call(seconds(0, 20), 0, history.GaveUp)}, store)
		if want := c.want * time.Second; e.Recovery.Round(time.Second) != want || (err != nil) != (want > recoveryLimit) {
			t.Errorf("%s: recovery took %v (%v); want %v", c.scenario, e.Recovery, err, want)
		}
	}
}

func TestTimestampBelowOneOfAnEarlierEpisodeIsCaught(t *testing.T) {
	highest := map[uint64]history.Call{}
	first := []history.Call{call(seconds(1, 2), 100, history.Issued), call(seconds(3, 4), 200, history.Issued)}
	if err := checkAndExtendOrder(highest, first); err != nil {
		t.Fatal(err)
	}
	for _, stale := range []uint64{100, 150, 200} {
		if checkAndExtendOrder(highest, []history.Call{call(seconds(5, 6), stale, history.Issued)}) == nil {
			t.Errorf("%d passed after 200", stale)
		}
	}
}

func TestTenantMayBeUnknownOnlyWhileItIsDeleted(t *testing.T) {
	e := &Episode{absences: []absence{{seconds(3, 4), 1}, {seconds(5, 9), 2}}}
	for c, allowed := range map[history.Call]bool{
		call(seconds(2, 3), 0, history.Unknown): true,
		call(seconds(5, 6), 0, history.Unknown): false,
		call(seconds(3, 4), 0, history.Failed):  false,
	} {
		if err := e.checkErrors([]history.Call{c}); (err == nil) != allowed {
			t.Errorf("%v was judged: %v", c, err)
		}
	}
}

func TestRunThatCouldNotHaveFailedDoesNotPass(t *testing.T) {
	for complaint, spoil := range map[string]func(*Result){
		"":                   func(*Result) {},
		"too little traffic": func(r *Result) { r.Issued = 400 },
		"hit nothing":        func(r *Result) { r.Felt = 0 },
		"no transfer":        func(r *Result) { r.Transfers = 0 },
	} {
		r := &Result{Config: Config{Rate: 100}, span: seconds(0, 10), Episodes: make([]*Episode, 2), Issued: 1000, Felt: 1, Transfers: 1}
		spoil(r)
		if err := r.Err(); (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
			t.Errorf("the verdict is %v; want %q", err, complaint)
		}
	}
}
