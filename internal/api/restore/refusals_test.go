package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

func stopped(advancedTo string, args ...any) Request {
	return Request{Stopped: true, AdvancedTo: []string{fmt.Sprintf(advancedTo, args...)}}
}

// restores runs a request on a file.
func (c *testCluster) restores(r Request, f savedFile) Outcome {
	c.t.Helper()
	outcome, err := r.run(c.t.Context(), c, nil, f.path)
	if err != nil {
		c.t.Fatal(err)
	}
	return outcome
}

// refuses returns the words of the refusal.
func (c *testCluster) refuses(r Request, f savedFile, because string) string {
	c.t.Helper()
	_, err := r.run(c.t.Context(), c, nil, f.path)
	if !errors.Is(err, admin.ErrRefused) || !strings.Contains(err.Error(), because) {
		c.t.Fatalf("%+v got %v; want a refusal with %q", r, err, because)
	}
	return err.Error()
}

func (f savedFile) read() *catalog.Backup {
	return assert.Must(backup.Decode(assert.Must(os.ReadFile(f.path))))
}

func TestATimeInNanosecondsIsATargetOnlyByForce(t *testing.T) {
	l := newLife(t, 0)
	request := stopped("2=%d", l.now.Time().UnixNano())
	l.newCluster().refuses(request, l.files[0], "Unix nanoseconds")
	request.Force = true
	l.newCluster().restores(request, l.files[0])
}

func TestATargetThatCanBeNoTimestampIsRefused(t *testing.T) {
	l := newLife(t, 0)
	digits := fmt.Sprint(uint64(l.now + hour))
	for _, typed := range []string{"471,714,579,866,189,824", digits + "=42", "42", "1800000000000", digits[1:], "7=" + digits[:17], "7,8=" + digits} {
		l.newCluster().refuses(stopped("%s", typed), l.files[0], "no timestamp")
	}
	if advice := l.newCluster().restores(stopped("7=%d", l.now-hour), l.files[0]).Advice; !strings.Contains(advice, "has no effect") {
		t.Errorf("of an advance before the backup, it says %q", advice)
	}
}

func TestADryRunRefusesABackupThatMakesNoSense(t *testing.T) {
	l := newLife(t, 0)
	b := l.files[0].read()
	b.LastGroup = 0
	assert.NoError(os.WriteFile(l.files[0].path, backup.Encode(b), 0o600))
	l.newCluster().refuses(Request{Stopped: true, DryRun: true, AdvancedTo: []string{"none"}}, l.files[0], "makes no sense")
}

func TestARepeatWithFurtherAdvancesIsRefusedWhateverTheMembersSay(t *testing.T) {
	l := newLife(t, 0)
	next := l.newCluster()
	next.oldBuild = true
	next.restores(stopped("none"), l.files[0])
	next.refuses(stopped("500=%d", l.now+hour), l.files[0], "has groups already")
	l.newCluster().restores(stopped("none"), l.files[0])
}

func TestABackupOfAnotherTermIsNoRepeat(t *testing.T) {
	l := newLife(t, 0)
	next, b := l.newCluster(), l.files[0].read()
	next.restores(stopped("none"), l.files[0])
	b.Term++
	assert.NoError(os.WriteFile(l.files[0].path, backup.Encode(b), 0o600))
	next.refuses(stopped("none"), l.files[0], "has groups already")
}

func TestWhatARestorePrintsCoversItsFilesOwnAdvances(t *testing.T) {
	l := newLife(t, 0)
	l.create(3)
	l.backUp()
	after := l.newCluster().restores(stopped("2=%d", l.now+minute), l.files[1]).After
	elsewhere := savedFile{path: filepath.Join(t.TempDir(), "copy")}
	assert.NoError(os.Rename(l.files[0].path, elsewhere.path))
	next := l.newCluster()
	next.restores(stopped("%v", after), elsewhere)
	if has, had := next.Offsets[3].InUse, l.Offsets[3].InUse; has < had || next.LeastOffset != 0 {
		t.Errorf("tenant 3 had the offset %d, and has %d; the others have %d", had, has, next.LeastOffset)
	}
}

func TestARestoreThatTheStoreRefusesLeavesTheReceiptsAsTheyWere(t *testing.T) {
	l := newLife(t, 0)
	first := stopped("2=%d", l.now+hour)
	l.newCluster().restores(first, l.files[0])
	l.newCluster().refuses(stopped("%d", stamp.Max), l.files[0], "above the highest timestamp")
	l.newCluster().refuses(stopped("none"), l.files[0], "was itself an advance")
	l.newCluster().restores(first, l.files[0])
}

func TestToDeleteTheReceiptOfAMistakeLeavesTheEarlierOnes(t *testing.T) {
	l := newLife(t, 0)
	first := stopped("2=%d", l.now+hour)
	l.newCluster().restores(first, l.files[0])
	l.newCluster().restores(stopped("%d", l.now+1000*hour), l.files[0])
	said := l.newCluster().refuses(first, l.files[0], "delete ")
	assert.NoError(os.Remove(said[strings.LastIndex(said, " ")+1:]))
	l.newCluster().refuses(stopped("none"), l.files[0], "was itself an advance")
	l.newCluster().restores(first, l.files[0])
}

// Release 0.2.0 recorded the words of the flag, in which a value for every tenant adds to a tenant's own.
func TestAReleasedReceiptBindsByTheOffsetsThatItsRestoreGave(t *testing.T) {
	l := newLife(t, 0)
	l.run(minute)
	l.backUp()
	b, now := l.files[0].read(), l.now
	given := Advances{Any: now + hour, Tenants: map[ids.TenantID]stamp.Timestamp{2: now + 2*hour}}
	after := Advances{Any: now + 4*hour}
	released := codec.Encode(receipt{Format: 1, Into: "0000000000000000", At: now, Revision: b.Revision, Taken: b.Time, Given: given, After: after})
	assert.NoError(os.WriteFile(newDraft(l.dir, b).latest, released, 0o644))

	l.newCluster().refuses(stopped("%d", now+2*hour), l.files[0], "was itself an advance")
	l.newCluster().refuses(stopped("%v", given), l.files[1], "was itself an advance")
	l.newCluster().refuses(stopped("%v", given), l.files[0], "--gone 0000000000000000")
	for i, value := range []Advances{given, after} {
		request := stopped("%v", value)
		request.Gone = []string{"0000000000000000"}
		l.newCluster().restores(request, l.files[i])
	}
}

func TestAnOutageLongBeforeTheBackupAddsNothingToAnAdvance(t *testing.T) {
	l := newLife(t, 0)
	l.now += hour
	l.restart()
	l.run(25 * hour)
	l.backUp()
	next := l.newCluster()
	next.restores(stopped("%d", l.now+hour), l.files[1])
	if next.LeastOffset != hour {
		t.Errorf("every tenant is %d ms ahead; want an hour", next.LeastOffset/stamp.Millisecond)
	}
}

// A member calls every server that it has a record of.
func TestADrillHasNoRecordOfTheLiveServers(t *testing.T) {
	l := newLife(t, 0)
	b := l.files[0].read()
	b.Servers, b.Groups[0].Members = []catalog.SavedServer{{Address: "live:1", Drained: true}}, []uint16{0}
	assert.NoError(os.WriteFile(l.files[0].path, backup.Encode(b), 0o600))
	next := l.newCluster()
	next.restores(Request{Drill: true, AdvancedTo: []string{"none"}}, l.files[0])
	if next.Servers["live:1"] != nil {
		t.Error("the drill has a record of the drained server")
	}
}

// Release 0.2.0 skips the time since which a backup is in doubt, and holds a restore to the receipt's Given.
func TestAReceiptHoldsTheLastReleaseToTheSameOffsets(t *testing.T) {
	l := newLife(t, 0)
	l.now += minute
	l.restart()
	l.run(hour)
	l.backUp()
	next, b := l.newCluster(), l.files[1].read()
	next.restores(stopped("%d,2=%d,3=%d", l.now+minute, l.now+hour, l.now-minute), l.files[1])
	b.InDoubtSince = 0
	released := assert.Must(newPlan(b, assert.Must(readReceipt(newDraft(l.dir, b).latest)).Given, l.now))
	for tenant := range next.Owners.All() {
		if had, _ := next.OffsetOf(tenant); released.leads.OffsetOf(tenant) != had {
			t.Errorf("tenant %d had the offset %d, and would get %d", tenant, had, released.leads.OffsetOf(tenant))
		}
	}
}

func TestARestoreCoversWhateverServersRemember(t *testing.T) {
	const hourMS = uint64(hour / stamp.Millisecond)
	for name, remembered := range map[string]report.Recollection{
		"a lesser advance than the file's": {MostOffsetMS: 5 * hourMS, OffsetsMS: map[ids.TenantID]uint64{2: hourMS}},
		"an advance of no known tenant":    {MostOffsetMS: 20 * hourMS},
		"a restore that advanced all":      {MostOffsetMS: hourMS, LeastOffsetMS: hourMS},
		"fast clocks":                      {GroupsLeadMS: hourMS},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLife(t, 0)
			l.must(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{1}, To: l.now + 6*hour, Force: true})
			l.backUp()
			next := l.newCluster()
			next.remembered = []report.Recollection{remembered}
			past := l.now + hour
			if len(remembered.OffsetsMS) == 0 {
				past = max(past, l.now+stamp.Timestamp(remembered.MostOffsetMS)*stamp.Millisecond)
			}
			said := next.refuses(stopped("none"), l.files[1], "by the files of")
			next.restores(stopped("%s", valueToGive.FindStringSubmatch(said)[1]), l.files[1])
			if offset, _ := next.OffsetOf(2); next.GroupOf(2).Floor+offset < past {
				t.Errorf("tenant 2 starts at %d, and had reached %d", next.GroupOf(2).Floor+offset, past)
			}
		})
	}
}

func TestARestoreThatWasInterruptedBeforeItTookEffectBindsNoOther(t *testing.T) {
	l := newLife(t, 0)
	next := l.newCluster()
	next.interrupted = true
	if _, err := stopped("%d", l.now+1000*hour).run(t.Context(), next, nil, l.files[0].path); err == nil {
		t.Fatal("the restore was not interrupted")
	}
	l.newCluster().refuses(stopped("none"), l.files[0], "was itself an advance") // Only that cluster can tell.
	next.interrupted = false
	next.restores(stopped("none"), l.files[0])
	l.newCluster().restores(stopped("none"), l.files[0])
}

func TestAnAdvanceThatWasLostInAShortOutageIsCoveredThoughTheStoreRanOn(t *testing.T) {
	l := newLife(t, 0)
	snapshot := l.Clone()
	l.create(2)
	had := l.Offsets[2].InUse
	l.Catalog, l.now = snapshot, l.now+5*stamp.Second
	l.restart()
	l.run(minute)
	l.backUp()
	next := l.newCluster()
	next.restores(stopped("2=%d", l.advances[0].to), l.files[1])
	if has := next.Offsets[2].InUse; has < had {
		t.Errorf("tenant 2's offset is %d ms less than it was", (had-has)/stamp.Millisecond)
	}
}

func TestAnAdvanceIsCoveredThoughTheBackupIsOfARestoreThatMissedIt(t *testing.T) {
	for runs, first := range map[stamp.Timestamp]Request{minute: stopped("none"), 25 * hour: {Drill: true, AdvancedTo: []string{"none"}}} {
		l := newLife(t, 0)
		advanced, target := l.now, l.now+100*hour
		l.now += hour
		for generation := range 2 {
			l.testCluster = l.newCluster()
			l.restores(first, l.files[generation])
			l.run(runs)
			l.backUp()
		}
		last := l.newCluster()
		request := stopped("2=%d", target)
		request.Overrule = first.Drill
		last.restores(request, l.files[2])
		if offset, _ := last.OffsetOf(2); offset < target-advanced {
			t.Errorf("after %+v, the tenant's offset is %d s too small", first, (target-advanced-offset)/stamp.Second)
		}
	}
}

func TestAnAdvanceIsCoveredThoughTheRestoreThatMissedItRecordedNoDate(t *testing.T) {
	l := newLife(t, 0)
	l.Era = ids.Era(l.now/catalog.EraGrain) << catalog.EraSpareBits
	l.restart()
	l.backUp()
	advanced, target := l.now, l.now+100*hour
	l.now += hour
	l.testCluster = l.newCluster()
	l.restores(stopped("none"), l.files[1])
	l.RestoredUntil = 0 // As below version 4.
	l.backUp()
	last := l.newCluster()
	last.restores(stopped("2=%d", target), l.files[2])
	if offset, _ := last.OffsetOf(2); offset < target-advanced || offset > target-advanced+minute {
		t.Errorf("the tenant's offset is %d s; want %d s, or a little more", offset/stamp.Second, (target-advanced)/stamp.Second)
	}
}

func TestADryRunRefusesWhatTheStoreWould(t *testing.T) {
	l := newLife(t, 0)
	next, r := l.newCluster(), stopped("%d", l.now-minute)
	r.DryRun, r.ClocksAhead = true, true
	next.refuses(r, l.files[0], "before the backup's time")
	r.ClocksAhead = false
	next.Version--
	next.refuses(r, l.files[0], "this cluster is at version")
}
