package reads

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

const began = clock.Instant(time.Hour)

// asked is the tenant that every read is for.
const asked ids.TenantID = 7

func at(revision ids.Revision) ids.Position { return ids.Position{Term: 1, Revision: revision} }

// reader is member "a" of four, with one read. It has applied revision 1.
type reader struct {
	Queue
	own Own

	ended, current bool
}

// newReader begins a read at a member that has saved some commands, and not applied them.
func newReader(about Concern, unapplied ...catalog.Command) *reader {
	r := &reader{own: Own{Catalog: catalog.New(), Log: new(storage.Log), Voters: []ids.Address{"a", "b", "c", "d"}, Serving: true}}
	r.own.Catalog.Applied = at(1)
	one := new(uint64(1))
	image := raftlog.Image{
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: one, Index: one, ConfState: new(pb.ConfState)}}, HardState: &pb.HardState{Term: one},
	}
	for i, command := range unapplied {
		command.Time = stamp.Second
		image.Entries = append(image.Entries, &pb.Entry{Term: one, Index: new(uint64(2 + i)), Data: codec.Encode(command)})
	}
	r.own.Log.Load(image)
	r.Begin(began, asked, about, "a", r.Reply(r.own, 1), func(_ []ids.RevokedKey, current bool) { r.ended, r.current = true, current })
	return r
}

func (r *reader) answer(saved ids.Revision, members ...ids.Address) {
	for _, member := range members {
		r.NoteReply(member, &msg.ReadReply{Token: 1, Saved: at(saved)})
	}
}

func (r *reader) after(d time.Duration) *reader {
	r.Finish(began.Add(d), r.own, 0)
	return r
}

func TestReadNeedsAMajorityThatHasSavedNothingMore(t *testing.T) {
	r := newReader(WholeCatalog)
	r.answer(1, "b")
	r.answer(2, "c")
	if r.NoteReply("d", &msg.ReadReply{Token: 99, Saved: at(1)}) || r.after(commitPatience).ended {
		t.Fatal("a member that is ahead, or an answer to another read, was counted")
	}
	if _, unanswered := r.Ask(began, r.own.Voters); !slices.Equal(unanswered, []ids.Address{"d"}) {
		t.Errorf("%v are asked again", unanswered)
	}
	r.own.Catalog.Applied = at(2)
	if !r.after(commitPatience).current || r.Waiting() != 0 {
		t.Error("the read did not end when the catalog had caught up")
	}
}

func TestReadPassesOverAStuckEntryOnlyIfThatIsOfNoConcern(t *testing.T) {
	routine := catalog.Command{Proposal: &catalog.Proposal{Raise: []catalog.Raise{{Group: 1}}}}
	create := catalog.Command{Submit: &catalog.Submit{Request: 1, Operations: []catalog.Operation{{Kind: catalog.Create}}}}
	sharedFence := catalog.Command{Proposal: routine.Proposal, Sharers: []catalog.Proposal{{Fenced: 1}}}
	restart := catalog.Command{Restart: &catalog.Restart{}}
	for name, test := range map[string]struct {
		about   Concern
		stuck   catalog.Command
		current bool
	}{
		"tenants, behind a raise":    {WholeCatalog, routine, true},
		"tenants, behind a rest":     {WholeCatalog, catalog.Command{SharedRaise: &catalog.SharedRaise{}}, true},
		"ceilings, behind a raise":   {Ceilings, routine, false},
		"tenants, behind a creation": {WholeCatalog, create, false},
		"tenants, behind a sharer":   {WholeCatalog, sharedFence, false},
		"keys, behind a creation":    {RevokedKeys, create, true},
		"the era, behind a restart":  {OnlyEra, restart, false},
	} {
		r := newReader(test.about, test.stuck)
		r.answer(2, "b", "c")
		if r.after(commitPatience - 1).ended {
			t.Errorf("%s: the read did not wait for the entry to be committed", name)
		}
		if !r.after(commitPatience).after(timeout).ended || r.current != test.current {
			t.Errorf("%s: the read has ended: %t, as current: %t", name, r.ended, r.current)
		}
	}
}

func TestReadOfAnAbsenceWaitsOnlyForEntriesThatMayCreateItsTenant(t *testing.T) {
	submit := func(op catalog.Operation) catalog.Command {
		return catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}}
	}
	ofOthers := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{9, 8}}
	ofIt := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{9, 8, asked}}
	shared, listed := submit(ofOthers), submit(catalog.Operation{Kind: catalog.Create})
	shared.Submit.More, listed.Submit.List = []catalog.Submission{{Operation: ofIt}}, catalog.ListID{Length: 1}
	saved := catalog.Command{Saved: &catalog.Saved{}}
	for name, test := range map[string]struct {
		queued  catalog.Operation
		stuck   catalog.Command
		current bool
	}{
		"a dismissal":                      {stuck: catalog.Command{Dismissing: &catalog.Dismissal{}}, current: true},
		"a move":                           {stuck: submit(catalog.Operation{Kind: catalog.Move}), current: true},
		"a creation of others":             {stuck: submit(ofOthers), current: true},
		"the end of others' creation":      {queued: ofOthers, stuck: saved, current: true},
		"its creation":                     {stuck: submit(ofIt)},
		"its creation, in a shared entry":  {stuck: shared},
		"a creation whose list went ahead": {stuck: listed},
		"the end of its creation":          {queued: ofIt, stuck: saved},
		"a call from another cell":         {stuck: submit(catalog.Operation{Kind: catalog.Exchange})},
	} {
		r := newReader(Absence, test.stuck)
		r.own.Catalog.Transfers = []*catalog.Transfer{{Operation: test.queued}}
		r.answer(2, "b", "c")
		if !r.after(commitPatience).after(timeout).ended || r.current != test.current {
			t.Errorf("behind %s, the read has ended: %t, as current: %t", name, r.ended, r.current)
		}
	}
}

func TestReadFailsOnceItsMemberStopsServing(t *testing.T) {
	r := newReader(WholeCatalog)
	r.answer(1, "b", "c", "d")
	r.own.Serving = false
	if !r.after(0).ended || r.current {
		t.Errorf("the read has ended: %t, as current: %t", r.ended, r.current)
	}
}

// begin adds a read, and returns where its end will show.
func (r *reader) begin(about Concern, token uint64) (current *bool) {
	current = new(bool)
	r.Begin(began, asked, about, "a", r.Reply(r.own, token), func(_ []ids.RevokedKey, is bool) { *current = is })
	return current
}

func TestWaitingReadHoldsUpOnlyReadsOfItsConcernAndOnlyUntilATick(t *testing.T) {
	r := newReader(WholeCatalog)
	r.answer(2, "b", "c") // Of a leader whose entry is then lost.
	tenants, keys := r.begin(WholeCatalog, 2), r.begin(RevokedKeys, 3)
	for _, member := range []ids.Address{"b", "c"} {
		r.NoteReply(member, &msg.ReadReply{Token: 3, Saved: at(1)})
	}
	r.FinishOldest(began, r.own, 0)
	if !*keys {
		t.Error("a read of the keys waited for one of the tenants")
	}
	if r.after(0).ended || !*tenants {
		t.Errorf("the first read has ended: %t; the second: %t", r.ended, *tenants)
	}
}

// BenchmarkReply times a reply at a member that lags, so that its queue is full of reads that wait for an entry.
func BenchmarkReply(b *testing.B) {
	r := newReader(WholeCatalog)
	for token := range uint64(maxReads - 1) {
		r.begin(WholeCatalog, 2+token)
	}
	latest := &msg.ReadReply{Token: maxReads, Saved: at(2)}
	r.NoteReply("b", latest)
	for b.Loop() {
		r.NoteReply("c", latest)
		r.FinishOldest(began, r.own, 0)
	}
}
