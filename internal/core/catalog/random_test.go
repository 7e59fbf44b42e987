package catalog

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

var seeds = flag.Uint64("seeds", 16, "how many random logs to try")

func TestAnyLogKeepsEveryRule(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := &adversary{fixture: smallAt(t, version.First), Rand: rand.New(rand.NewPCG(seed, 0))}
			w := newChecker(a.fixture)
			for range 400 {
				w.commit(a.next())
			}
			w.everySubmissionEnds()
		})
	}
}

// adversary draws commands, sensible or not, and sends some of them late or again.
type adversary struct {
	*fixture
	*rand.Rand
	earlier []Command
}

func pick[T any](a *adversary, from []T) T { return from[a.IntN(len(from))] }

func some[T any](a *adversary, draw func() T) (drawn []T) {
	for range pick(a, []int{0, 1, 1, 1, 1, 1, 1, 2, 2, 3}) {
		drawn = append(drawn, draw())
	}
	return drawn
}

func (a *adversary) address() ids.Address { return ids.Address(fmt.Sprint("s", 1+a.IntN(5))) }
func (a *adversary) tenant() ids.TenantID { return ids.TenantID(1 + a.IntN(13)) }

func (a *adversary) group() ids.GroupID {
	if a.IntN(10) == 0 {
		return ids.GroupID(a.Uint64N(uint64(a.LastGroup) + 2))
	}
	return pick(a, a.GroupsWhere(nil)).ID
}

func (a *adversary) incarnation(address ids.Address) ids.Incarnation {
	if s := a.Servers[address]; s != nil {
		return s.Incarnation
	}
	return 0
}

// anyBuild returns the newest build, or now and then an older one.
func (a *adversary) anyBuild() version.Build {
	if a.IntN(10) == 0 {
		return buildFor(version.First + version.Cluster(a.IntN(int(version.Newest))))
	}
	return buildFor(version.Newest)
}

func (a *adversary) next() Command {
	switch a.IntN(200) {
	case 0:
		a.now -= hour
	case 1:
		a.now += 2 * hour
	case 2:
		a.term = (a.Era + 1).FirstTerm()
	default:
		a.now += stamp.Timestamp(a.Uint64N(uint64(stamp.Second)))
	}
	if ids.EraOf(a.term) != a.Era && a.IntN(2) == 0 {
		return Command{Restart: &Restart{}}
	}
	a.earlier = append(a.earlier, a.command())
	cmd := a.earlier[len(a.earlier)-1]
	if a.IntN(5) == 0 {
		cmd = pick(a, a.earlier)
	}
	if cmd.Submit != nil {
		a.drawn++
		cmd.Submit = &Submit{Request: RequestID(a.drawn), Operations: cmd.Submit.Operations}
	}
	return cmd
}

func (a *adversary) command() Command {
	victims := &Dismissal{Incarnations: some(a, func() ids.Incarnation { return a.incarnation(a.address()) })}
	switch n := a.IntN(100); {
	case n < 2:
		return Command{Dismissing: victims}
	case n < 12:
		return Command{Dismissed: victims}
	case n < 15:
		return Command{Adopt: &struct{}{}}
	case n < 18:
		return Command{Saved: &Saved{ByEnough: a.Applied.Revision - ids.Revision(a.IntN(30))}}
	case n < 19:
		return Command{Boot: &Boot{Member: "m1", Nonce: ids.Nonce(a.Uint64())}}
	case n < 20:
		return Command{Membership: a.membership()}
	case n < 70:
		return a.proposals()
	}
	return Command{Submit: &Submit{Operations: some(a, a.operation)}}
}

// membership draws a step of a change of members, which may be malformed. The first three members always stay.
func (a *adversary) membership() *view.Membership {
	next, newcomers := a.Membership, []ids.Address{"", "m4", "m5"}
	next.Members = pick(a, [][]ids.Address{{"m1", "m2", "m3"}, {"m1", "m2", "m3"}, {"m1", "m2", "m3", "m4"}, {"m1"}})
	next.Joining, next.Leaving, next.Unsaved = pick(a, newcomers), pick(a, newcomers), next.Members[a.IntN(len(next.Members)):]
	return &next
}

func (a *adversary) proposals() Command {
	cmd := Command{Proposal: a.proposal()}
	for a.Version >= version.SharedProposals && a.IntN(2) == 0 {
		cmd.Sharers = append(cmd.Sharers, *a.proposal())
	}
	return cmd
}

func (a *adversary) proposal() *Proposal {
	p := &Proposal{Server: a.address()}
	p.Incarnation = a.incarnation(p.Server)
	if a.IntN(4) == 0 {
		p.Incarnation, p.Register = ids.Incarnation(a.Uint64()), &Register{Zone: pick(a, zoned(1, 1, 1)), Seen: a.Changed, Build: a.anyBuild()}
		return p
	}
	p.Leave = a.IntN(50) == 0
	if a.IntN(2) == 0 {
		p.Fenced = a.Applied.Revision - ids.Revision(a.IntN(3))
	}
	if a.IntN(3) == 0 {
		p.Blanket = a.Changed.Revision
	}
	for _, g := range a.GroupsWhere(nil) {
		if a.IntN(3) == 0 {
			p.Raise = append(p.Raise, Raise{Group: g.ID, Epoch: g.Epoch - ids.Epoch(a.IntN(2)), Ceiling: g.Ceiling + stamp.Second})
		}
		if a.IntN(50) == 0 {
			p.Claim = append(p.Claim, Claim{Group: g.ID, Epoch: g.Epoch})
		}
	}
	return p
}

func (a *adversary) operation() Operation {
	op := Operation{
		Kind: pick(a, []Kind{Finalize, Init, Create, Create, Pin, Unpin, Assign, Undrain, Undrain, Pause, Resume,
			Move, Move, Move, Split, Split, Split, Merge, Merge, Handover, Handover, Drain, Advance, Advance, Delete, Limit, RemoveServer, AddMember, RemoveMember}),
		Tenants: some(a, a.tenant), Groups: some(a, a.group), Target: a.group(), Server: a.address(),
		Members: some(a, a.address), To: pick(a, []stamp.Timestamp{0, a.now, a.now + hour, a.now + 100*hour}), Force: a.IntN(2) == 0, Automatic: a.IntN(4) == 0,
	}
	if op.Kind == Finalize {
		op.MemberBuilds = MemberBuilds{"m1": a.anyBuild(), "m2": a.anyBuild(), "m3": a.anyBuild()}
	}
	if op.Kind == Limit {
		op.Rates = pick(a, []view.Rates{{}, {Requests: 10}, {Requests: 1000, Values: 50_000}})
	}
	if op.Kind == Split && len(op.Tenants) > 0 {
		op.Groups = []ids.GroupID{a.Owners.Of(op.Tenants[0])}
	}
	if op.is(Create, Drain) && a.IntN(2) == 0 {
		op.Target, op.Groups = 0, nil
	}
	return op
}

// checker checks each entry from outside, knowing the rules but not how Apply keeps them.
type checker struct {
	*fixture
	follower  view.View
	briefed   map[ids.Address]*briefed
	issuers   map[ids.TenantID]issuer          // The last that any view allowed to serve.
	past      map[ids.TenantID]stamp.Timestamp // The most that a tenant may have been given.
	confirmed map[ids.Incarnation]ids.Revision
	dismissed map[ids.Incarnation]bool
	submitted []RequestID
}

// issuer is one allocator's right to serve a tenant, last shown at a revision.
type issuer struct {
	group       ids.GroupID
	epoch       ids.Epoch
	incarnation ids.Incarnation
	shown       ids.Revision
}

func newChecker(s *fixture) *checker {
	w := &checker{fixture: s, follower: view.New(), briefed: map[ids.Address]*briefed{}, issuers: map[ids.TenantID]issuer{}, past: map[ids.TenantID]stamp.Timestamp{},
		confirmed: map[ids.Incarnation]ids.Revision{}, dismissed: map[ids.Incarnation]bool{}}
	w.follower.Follow(s.Whole())
	w.fenceThenCarry()
	return w
}

func (w *checker) demand(ok bool, format string, args ...any) {
	if !ok {
		w.t.Helper()
		w.t.Fatalf("at revision %d: %s", w.Applied.Revision, fmt.Sprintf(format, args...))
	}
}

// commitWithTwin commits a command, and demands that a member which has just loaded a snapshot gets the same result.
func (w *checker) commitWithTwin(cmd Command) Result {
	twin, err := Load(w.Snapshot())
	clone, before := w.Clone(), w.Snapshot()
	frozen, _ := w.Freeze()
	w.demand(err == nil, "the snapshot does not load: %v", err)
	result := w.fixture.commit(cmd)
	cmd.Time = w.now
	twinResult := twin.Apply(w.Applied, &cmd)
	w.demand(bytes.Equal(twin.Snapshot(), w.Snapshot()) && bytes.Equal(codec.Encode(twinResult), codec.Encode(result)),
		"a member that loaded a snapshot parted from the others on %s", show(cmd))
	clone.Apply(w.Applied, &cmd)
	w.demand(bytes.Equal(clone.Snapshot(), w.Snapshot()), "a clone parted from its original on %s", show(cmd))
	w.demand(bytes.Equal(frozen(), before), "%s changed a frozen catalog", show(cmd))
	return result
}

func (w *checker) commit(cmd Command) {
	before := w.Whole()
	result := w.commitWithTwin(cmd)
	if cmd.Submit != nil && !w.Restarting() {
		w.submitted = append(w.submitted, cmd.Submit.Request)
	}
	if cmd.Proposal != nil {
		w.noteProposal(cmd.Proposal, result.Ceilings)
	}
	for i, saved := range result.Sharers {
		w.noteProposal(&cmd.Sharers[i], saved)
	}
	w.nothingGoesBack(before)
	w.fenceThenCarry()
	w.followerAgrees(result.Delta)
	w.briefedAgree(result.Delta)
}

func (w *checker) noteProposal(p *Proposal, saved Ceilings) {
	w.confirmed[p.Incarnation] = max(w.confirmed[p.Incarnation], p.Fenced)
	for tenant, i := range w.issuers {
		if saved.Blanket != 0 && i.incarnation == p.Incarnation {
			w.past[tenant] = max(w.past[tenant], saved.Blanket+w.offset(tenant))
		}
		for _, raise := range saved.Raised {
			if raise.Group == i.group && raise.Epoch == i.epoch {
				w.past[tenant] = max(w.past[tenant], raise.Ceiling+w.offset(tenant))
			}
		}
	}
}

func (w *checker) offset(tenant ids.TenantID) stamp.Timestamp {
	offset, _ := w.OffsetOf(tenant)
	return offset
}

func (w *checker) nothingGoesBack(before *view.Delta) {
	for tenant, old := range before.Offsets {
		now := w.Offsets[tenant]
		if w.Owners.Of(tenant) == 0 { // Only a deleted tenant's may be archived.
			now = w.OffsetRecord(tenant)
		}
		w.demand(now.InUse >= old.InUse && max(now.InUse, now.Announced) >= old.Announced, "the offset of tenant %d went back", tenant)
	}
	for _, old := range before.Groups {
		g := w.Groups[old.ID]
		w.demand(g == nil || g.Floor >= old.Floor && g.Ceiling >= old.Ceiling && g.Epoch >= old.Epoch, "group %d went back", old.ID)
	}
	w.demand(w.Version >= before.Version, "the cluster's version went back")
	for _, s := range w.Servers {
		w.demand(s.State == view.Dismissed || s.Build.Newest >= w.Version, "%s is too old for the cluster, and is not dismissed", s.Address)
		w.demand(s.State == view.Dismissed || !w.dismissed[s.Incarnation], "%s came back from being dismissed", s.Address)
		w.dismissed[s.Incarnation] = s.State == view.Dismissed
	}
}

func (w *checker) fenceThenCarry() {
	for tenant, old := range w.issuers {
		if g := w.GroupOf(tenant); g == nil || g.ID != old.group || g.Epoch != old.epoch {
			w.demand(w.dismissed[old.incarnation] || w.confirmed[old.incarnation] > old.shown,
				"tenant %d left group %d, whose primary may still serve it", tenant, old.group)
			delete(w.issuers, tenant)
		}
	}
	for tenant := range w.Owners.All() {
		g := w.GroupOf(tenant)
		if g.Primary == "" || g.Seal.Covers(tenant) {
			continue
		}
		_, same := w.issuers[tenant]
		w.demand(same || w.least(tenant) >= w.past[tenant], "tenant %d could go backward in group %d", tenant, g.ID)
		w.issuers[tenant] = issuer{g.ID, g.Epoch, w.Servers[g.Primary].Incarnation, w.Applied.Revision}
		w.past[tenant] = max(w.past[tenant], g.Ceiling+w.offset(tenant))
	}
}

func (w *checker) followerAgrees(d *view.Delta) {
	if d != nil {
		var sent view.Delta
		w.demand(codec.Decode(codec.Encode(d), &sent) == nil && w.follower.Follow(&sent), "the delta does not follow the last")
		w.demand(!w.follower.Follow(&sent), "a delta was followed twice")
	}
	whole := view.New()
	whole.Follow(w.Whole())
	for id, g := range w.follower.Groups {
		if current := whole.Groups[id]; current != nil && g.Floor < g.Ceiling && g.Ceiling < current.Ceiling {
			current.Ceiling = g.Ceiling // Routine raises are not sent.
		}
	}
	for _, g := range slices.Concat(slices.Collect(maps.Values(w.follower.Groups)), slices.Collect(maps.Values(whole.Groups))) {
		g.Passed = 0 // Nor is this.
	}
	sameOwners := maps.Equal(maps.Collect(w.follower.Owners.All()), maps.Collect(whole.Owners.All()))
	w.demand(sameOwners && bytes.Equal(codec.Encode(w.follower), codec.Encode(whole)), "following deltas gave a view other than the whole")
}

func (w *checker) everySubmissionEnds() {
	w.newEraIfBegun()
	w.settle()
	w.wait(10 * hour) // Longer than the clocks have been set back.
	w.settle()
	w.demand(len(w.Transfers) == 0, "transfers are stuck: %s", show(w.Transfers))
	for _, request := range w.submitted {
		w.outcome(request)
	}
}

func (w *checker) newEraIfBegun() {
	if ids.EraOf(w.term) != w.Era {
		w.newEra()
	}
}
