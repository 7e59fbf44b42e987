package grant

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	cluster = ids.ClusterID(7)
	address = ids.Address("s:1")
	length  = 100 * time.Millisecond
	secret  = ids.Secret(77)
)

var incarnation = secret.Incarnation()

// renewer is a live server, and the path of a member that has served for long.
type renewer struct {
	*Path
	now    clock.Instant
	server view.Server
	round  lease.Round
}

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

func newRenewer() *renewer {
	r := &renewer{Path: NewPath(noLock{}, 1), now: clock.Instant(time.Hour)}
	r.server = view.Server{Address: address, Incarnation: incarnation, Lease: length, State: view.Live}
	r.UpdateServers(r.serving(), []view.Server{r.server})
	return r
}

func (r *renewer) serving() Standing {
	return Standing{At: r.now, Cluster: cluster, Serving: true, CanCommit: true}
}

// renew sends the next round, with whatever else the renewal says.
func (r *renewer) renew(renew msg.Renew) Response {
	r.round++
	renew.Incarnation, renew.Round, renew.Length = incarnation, r.round, length
	return r.Answer(r.now, address, cluster, &renew)
}

func granted(r Response) bool { return r.Send && r.Grant.Round != 0 }

func TestReleaseEndsAllGrants(t *testing.T) {
	r := newRenewer()
	if !granted(r.renew(msg.Renew{})) {
		t.Fatal("a live server got no grant")
	}
	r.server.State = view.Dismissing
	r.Release(&r.server)
	if answer := r.renew(msg.Renew{}); granted(answer) || !answer.Grant.Dismissing {
		t.Errorf("a released server got %+v", answer)
	}
}

func TestGrantIsDatedByItsRenewalThoughTheCoreIsStalled(t *testing.T) {
	r := newRenewer()
	r.now = r.now.Add(time.Minute)
	r.renew(msg.Renew{})
	if _, ended := r.SinceGrants(r.serving()); ended != 0 {
		t.Errorf("the member has just granted, and says that it stopped %v ago", ended)
	}
}

func TestGrantIsWithheld(t *testing.T) {
	for name, answer := range map[string]func(*renewer) Response{
		"once the member has said when its grants end": func(r *renewer) Response {
			r.SinceGrants(Standing{At: r.now, Cluster: cluster})
			return r.renew(msg.Renew{})
		},
		"from a server that hears no majority": func(r *renewer) Response { return r.renew(msg.Renew{Isolated: true}) },
		"from a server that counts by earlier members": func(r *renewer) Response {
			s := r.serving()
			s.MembersSince = ids.Position{Term: 1, Revision: 9}
			r.UpdateServers(s, nil)
			return r.renew(msg.Renew{View: ids.Position{Term: 1, Revision: 8}})
		},
		"from a server that asks for more than its cap": func(r *renewer) Response {
			r.server.Lease = length - 1
			r.UpdateServers(r.serving(), []view.Server{r.server})
			return r.renew(msg.Renew{})
		},
		"from a late copy of a renewal": func(r *renewer) Response {
			r.renew(msg.Renew{})
			r.round--
			return r.renew(msg.Renew{})
		},
		"from a clone that lacks the last link": func(r *renewer) Response {
			r.renew(msg.Renew{Links: lease.Links{1}})
			return r.renew(msg.Renew{Links: lease.Links{2}})
		},
		"from a clone that has completed fewer rounds": func(r *renewer) Response {
			r.renew(msg.Renew{Completed: 5})
			return r.renew(msg.Renew{Completed: 4})
		},
		"from a server that a new catalog lacks": func(r *renewer) Response {
			r.ReplaceServers(r.serving(), nil)
			return r.renew(msg.Renew{})
		},
	} {
		if got := answer(newRenewer()); granted(got) {
			t.Errorf("no grant was withheld %s: %+v", name, got)
		}
	}
}

func TestStalledCoreGoesOnGrantingButSendsServersElsewhereToCommit(t *testing.T) {
	r := newRenewer()
	if !r.renew(msg.Renew{}).Grant.CanCommit {
		t.Fatal("a working member says that it cannot commit")
	}
	r.now = r.now.Add(standingTimeout)
	if answer := r.renew(msg.Renew{}); !granted(answer) || answer.Grant.CanCommit {
		t.Errorf("a stalled member answers %+v", answer)
	}
}

func TestCoreGetsOneRenewalForManyWithTheirLongestGapAndAnyStop(t *testing.T) {
	r := newRenewer()
	r.renew(msg.Renew{})
	r.SwapInbox(nil)
	for i, gap := range []time.Duration{5, 90, 5} {
		r.now = r.now.Add(gap * time.Millisecond)
		if stops := i == 0; r.renew(msg.Renew{Stopped: stops}).Wake != stops {
			t.Errorf("renewal %d wakes the core: %t", i, !stops)
		}
	}
	if inbox := r.SwapInbox(nil); len(inbox) != 1 || inbox[0].Round != r.round || inbox[0].Gap != 90*time.Millisecond || !inbox[0].Stopped {
		t.Errorf("the core gets %+v", inbox)
	}
}

func TestOneAddressCannotCrowdOutOtherServers(t *testing.T) {
	r := newRenewer()
	for i := range ids.Incarnation(MaxHolders) {
		r.Answer(r.now, "thief:1", cluster, &msg.Renew{Incarnation: 100 + i})
	}
	if taken := len(r.SwapInbox(nil)); taken != maxHoldersAtAddress {
		t.Errorf("one address has %d incarnations", taken)
	}
	if !r.Answer(r.now, "new:1", cluster, &msg.Renew{Incarnation: 2}).Send {
		t.Error("a new server got no answer")
	}
}
