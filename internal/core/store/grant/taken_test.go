package grant

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// teller is a renewer whose member has a start and a membership, and whose server says what it has taken.
type teller struct {
	*renewer
	start   ids.Nonce
	members ids.Position
}

func (r *teller) current() Standing {
	standing := r.serving()
	standing.Start, standing.MembersSince = r.start, r.members
	return standing
}

// tell sends a renewal that has had an exclusive round among the present members, unless change makes it another.
func (r *teller) tell(value stamp.Timestamp, change func(*msg.Renew)) {
	renew := msg.Renew{AsksLanes: true, View: r.members, Fenced: r.members, Taken: catalog.Taken{Furthest: 1, InFurthest: value}}
	change(&renew)
	if renew.AsksLanes { // The first layout has no room for it.
		renew.Vouched ^= ids.Nonce(secret)
	}
	r.renew(renew)
}

func (r *teller) restart() {
	r.Path = NewPath(noLock{}, r.now)
	r.start++
	r.ReplaceServers(r.current(), []*view.Server{&r.server})
}

func (r *teller) changeMembers() {
	r.members.Revision++
	r.UpdateServers(r.current(), nil)
}

func TestMemberSaysWhatWasTakenOnlyIfItCanBeSure(t *testing.T) {
	const unknown = 0
	asUsual := func(*msg.Renew) {}
	for name, try := range map[string]struct {
		then func(*teller)
		want stamp.Timestamp
	}{
		"it saw the server register": {func(*teller) {}, 50},
		"a later renewal says less":  {func(r *teller) { r.tell(20, asUsual) }, 50},
		"one is in the first layout": {func(r *teller) { r.tell(0, func(renew *msg.Renew) { renew.AsksLanes = false }) }, unknown},
		"it has restarted": {func(r *teller) {
			r.restart()
			r.tell(20, asUsual)
		}, unknown},
		"only its earlier start is vouched for": {func(r *teller) {
			r.restart()
			r.tell(20, func(renew *msg.Renew) { renew.Vouched = r.start - 1 })
		}, unknown},
		"its start is vouched for": {func(r *teller) {
			r.restart()
			r.tell(60, func(renew *msg.Renew) { renew.Vouched = r.start })
		}, 60},
		"no round has been exclusive among new members": {func(r *teller) {
			r.changeMembers()
			r.tell(60, func(renew *msg.Renew) { renew.Fenced.Revision-- })
		}, unknown},
		"one has": {func(r *teller) {
			r.changeMembers()
			r.tell(60, asUsual)
		}, 60},
		"a key has been revoked since": {func(r *teller) { r.DistrustRenewals() }, unknown},
		"the server has renewed after that": {func(r *teller) {
			r.DistrustRenewals()
			r.tell(20, asUsual)
		}, 50},
	} {
		t.Run(name, func(t *testing.T) {
			r := &teller{newRenewer(), 1, ids.Position{Term: 1, Revision: 1}}
			r.UpdateServers(r.current(), nil)
			r.tell(50, asUsual)
			try.then(r)
			if said := r.Taken([]ids.Incarnation{incarnation}); len(said) > 0 {
				t.Errorf("it says %v of a server to which it still grants", said)
			}
			r.server.State = view.Dismissing
			r.UpdateServers(r.current(), []view.Server{r.server})
			if got, said := r.Taken([]ids.Incarnation{incarnation})[incarnation]; got.InFurthest != try.want || said != (try.want != unknown) {
				t.Errorf("it says %+v (%t); want %d", got, said, try.want)
			}
		})
	}
}

func TestOnlyARenewalWithTheSecretMakesAMemberSure(t *testing.T) {
	for shown, want := range map[ids.Secret]bool{secret: true, 0: false, 99: false} {
		for _, restarted := range []bool{false, true} {
			r := &teller{newRenewer(), 1, ids.Position{Term: 1, Revision: 1}}
			standing, vouched := r.current(), ids.Nonce(shown)
			if restarted {
				r.ReplaceServers(standing, []*view.Server{&r.server})
				vouched ^= r.start
			}
			r.UpdateServers(standing, []view.Server{r.server})
			r.Answer(r.now, r.server.Address, standing.Cluster, &msg.Renew{
				Incarnation: incarnation, Round: 1, Length: length, AsksLanes: true, View: r.members, Fenced: r.members, Vouched: vouched,
			})
			r.server.State = view.Dismissing
			r.Release(&r.server)
			if sure := len(r.Taken([]ids.Incarnation{incarnation})) > 0; sure != want {
				t.Errorf("shown %d, restarted %t: the member is sure: %t; want %t", shown, restarted, sure, want)
			}
		}
	}
}
