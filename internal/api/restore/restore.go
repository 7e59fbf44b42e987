package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/trail"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Request holds the flags of `tso restore`, in which the operator states what has happened since the backup.
type Request struct {
	Stopped     bool
	AdvancedTo  []string
	ClocksAhead bool
	DryRun      bool
	Drill       bool
	Overrule    bool
	Force       bool
	Gone        []string // Addresses and IDs of clusters, in lists with commas between.

	notes      Notes
	awaitCells func() error // It returns once the restored cluster has heard from the other cells. It may be nil.
}

// Outcome is what the operator must be told of a restore.
type Outcome struct {
	Contents backup.Contents
	Advice   string // What follows, in words, each part on a line of its own.

	// After is what a restore of another backup of the old cluster must be given, if this one amounts to an advance.
	After Advances
	// Unrecorded is why no receipt holds a later restore to this one's leads.
	Unrecorded error
}

// cluster is the new cluster, as admin.Lookout reaches it.
type cluster interface {
	Summary(context.Context, ids.Address) (report.Status, error)
	watch(context.Context, *catalog.Backup) watch
	OverruleWitnesses(context.Context) error
	RestoreIf(_ context.Context, file []byte, advancedTo stamp.Timestamp, oldClocksAhead bool, gate admin.Gate) error
	Backup(context.Context) ([]byte, error)
	addCell(_ context.Context, name string, members []string) error
}

// watch is an admin.Watch.
type watch interface {
	Clear(_ context.Context, lastly func() error) error
	Survivors() error
	Doubts() error
	Silent(ids.Address) bool
}

type lookout struct{ *admin.Lookout }

func (l lookout) watch(ctx context.Context, b *catalog.Backup) watch { return l.Watch(ctx, b) }

func (l lookout) addCell(ctx context.Context, name string, members []string) error {
	add := &tsov1.AddCell{Name: name, Addresses: members}
	_, err := l.ChangeInSteps(ctx, &tsov1.ChangeRequest{Operation: &tsov1.ChangeRequest_AddCell{AddCell: add}})
	return err
}

// Run restores the backup in a file into a new cluster. An error that would come again is an admin.ErrRefused.
func (r Request) Run(ctx context.Context, client admin.Client, path string) (Outcome, error) {
	client.OnUnconfirmed = nil // The status is polled during the wait.
	r.notes = OwnNotes()
	gone, err := parseGone(r.Gone)
	if err != nil {
		return Outcome{}, refusal(err)
	}
	r.awaitCells = func() error { return awaitCells(ctx, client) }
	return r.run(ctx, lookout{&admin.Lookout{Client: client, Overrule: r.Overrule, Gone: gone.addresses}}, client.Credentials, path)
}

// attempt is one run of the command.
type attempt struct {
	Request
	plan
	into   cluster
	before report.Status // Of the new cluster.
	gone   gone
	watch  watch

	dirs     []string // Where receipts are kept.
	receipts []filed
	known    []ids.Address // The members that they named at the start.
	drafts   []*draft      // The first is beside the file itself, if that has a place.
}

func (r Request) run(ctx context.Context, into cluster, credentials *trust.Credentials, path string) (Outcome, error) {
	b, contents, given, err := r.read(credentials, path)
	if err != nil {
		return Outcome{}, refusal(err)
	}
	ctx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	a := &attempt{Request: r, into: into}
	a.gone, _ = parseGone(r.Gone) // Run has checked it.
	if err := a.watchFor(ctx, b); err != nil {
		return Outcome{}, err
	}
	if !r.Drill {
		if err := a.addNotedCells(ctx, b); err != nil {
			return Outcome{}, err
		}
	}
	a.before, err = into.Summary(ctx, "")
	if err != nil {
		return Outcome{}, err
	}
	a.plan, err = newPlan(b, given, stamp.At(a.before.Store.Time))
	if err == nil {
		err = a.vet(ctx, credentials, path)
	}
	if err != nil && errors.Is(err, ctx.Err()) { // A look was cut short.
		return Outcome{}, err
	} else if err != nil {
		return Outcome{}, refusal(err)
	}
	outcome := a.outcome(contents)
	if r.DryRun {
		return outcome, cmp.Or(a.checkRepeat(ctx), a.checkServers(ctx))
	}
	planned := a.leads
	outcome.Unrecorded, err = a.carryOut(ctx)
	if err != nil || r.Drill || r.awaitCells == nil {
		return outcome, err
	}
	err = r.awaitCells()
	return outcome, cmp.Or(a.recordRaises(ctx, planned, &outcome), err)
}

// watchFor begins to watch for the clusters that a restore of b replaces, and waits for a first look at each address.
func (a *attempt) watchFor(ctx context.Context, b *catalog.Backup) error {
	a.watch = a.into.watch(ctx, b)
	return a.watch.Clear(ctx, func() error { return nil })
}

// refusal makes an error an admin.ErrRefused, with the same words.
func refusal(err error) error {
	if err == nil {
		return nil
	}
	return refused{err}
}

type refused struct{ error }

func (r refused) Unwrap() []error { return []error{r.error, admin.ErrRefused} }

// read returns the backup in a file as it is to be restored, what the file holds, and the value of --advanced-to.
func (r Request) read(credentials *trust.Credentials, path string) (_ *catalog.Backup, contents backup.Contents, given Advances, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, contents, given, err
	}
	b, err := backup.Decode(file)
	if err != nil {
		return nil, contents, given, fmt.Errorf("%s: %w", path, err)
	}
	if b.Version.Check() != nil { // The file is encoded again, without any field that this build does not know.
		return nil, contents, given, fmt.Errorf("%s is of cluster version %d, which this build does not know; use a newer tso", path, b.Version)
	}
	if senseless := b.Check(); senseless != nil {
		return nil, contents, given, fmt.Errorf("%s: %w", path, senseless)
	}
	contents = backup.ContentsOf(b)
	given, err = r.stated(b)
	if err != nil {
		return nil, contents, given, err
	}
	if r.Drill {
		b.Detach(backup.Digest(file))
	}
	revoked, err := ticket.RevocationsKeptWith(credentials)
	b.RevokedKeys = append(b.RevokedKeys, revoked...)
	return b, contents, given, err
}

// stated returns the value of --advanced-to. It fails unless the operator gave that flag and, but for a drill,
// --old-cluster-stopped.
func (r Request) stated(b *catalog.Backup) (Advances, error) {
	if !r.Stopped && !r.Drill || strings.Join(r.AdvancedTo, "") == "" {
		return Advances{}, fmt.Errorf(assumptions, backup.ContentsOf(b), b.Peers, dateOf(b.CompleteUntil()), catalog.RestoreSlack/stamp.Second)
	}
	if b.RestoredFrom.IsDrill() && !r.Drill && !r.Overrule {
		return Advances{}, fmt.Errorf("nothing was restored. This is the backup of a drill, so its restore would neither look for cluster %s nor halt it\n"+
			"restore that cluster's own backup; if there is none, destroy its members' disks and give --overrule", b.RestoredFrom.Cluster.Hex())
	}
	given, err := parseAdvances(r.AdvancedTo)
	if err != nil {
		return given, err
	}
	return given, given.checkTargets(b, r.Force)
}

func dateOf(t stamp.Timestamp) string { return t.Time().UTC().Format(time.RFC3339) }

// isRepeat reports whether the cluster has groups. The store then changes nothing, and only says whether they are this restore's.
func (a *attempt) isRepeat() bool { return len(a.before.Groups) > 0 }

// vet finds the receipts, and returns an error unless the plan may go ahead.
func (a *attempt) vet(ctx context.Context, credentials *trust.Credentials, path string) (err error) {
	if a.ClocksAhead && a.given.Any < a.file.Time {
		return fmt.Errorf("--advanced-to is before the backup's time, %d; give the timestamp that the old clocks would show now", a.file.Time)
	}
	if has := a.before.Store.ClusterVersion; has != 0 && has < a.file.Version {
		return fmt.Errorf("the backup is of cluster version %d, and this cluster is at version %d; restore it into a new cluster of a newer build", a.file.Version, has)
	}
	if capped := a.sent.CheckCoversClocks(a.to); capped != nil && a.ClocksAhead {
		return capped
	}
	if !a.Drill {
		a.dirs = receiptDirs(path, a.notes)
		a.receipts, err = findReceipts(a.dirs, a.file)
		a.drafts = report.List(a.dirs, func(dir string) *draft { return newDraft(dir, a.file) })
	}
	for _, f := range a.receipts {
		a.known = append(a.known, f.Members...)
	}
	if err != nil || a.isRepeat() {
		return err
	}
	a.receipts = withoutCalledOff(a.receipts, a.before)
	if err := checkKeys(ctx, credentials, a.sent.RevokedKeys, a.before.Store.Members); err != nil {
		return err
	}
	a.replaceEarlierRestores()
	if len(a.sent.Predecessors) > len(a.file.Predecessors) {
		if err := a.watchFor(ctx, a.sent); err != nil {
			return err
		}
	}
	earlier := report.List(a.receipts, func(f filed) evidence { return f.evidence(a.plan) })
	for _, e := range earlier {
		a.keepGroupsLead(e.leads.Groups)
	}
	noted, err := a.noted()
	return cmp.Or(err, a.checkNewStore(a.before.Store, append(earlier, noted...)...), a.checkEarlierRestoresEnded())
}

// noted returns the evidence in this machine's notes.
func (a *attempt) noted() ([]evidence, error) {
	if a.Drill {
		return nil, nil
	}
	arrivals, arrivalsErr := a.notes.leadsOfGoneCells(a.file)
	advances, advancesErr := a.notes.advances(a.plan)
	return append(arrivals, advances...), cmp.Or(arrivalsErr, advancesErr)
}

// checkRepeat returns what the store would say to a restore, if the cluster has groups.
func (a *attempt) checkRepeat(ctx context.Context) error {
	if !a.isRepeat() {
		return nil
	}
	made, err := a.backUp(ctx)
	if err != nil {
		return err
	}
	if made.RestoredFrom != (trail.BackupID{Cluster: a.sent.Cluster, At: ids.Position{Term: a.sent.Term, Revision: a.sent.Revision}}) {
		return refusal(errors.New("this cluster has groups already; restore into a new store, on empty disks, in place of `tso init`"))
	}
	return a.checkOffsets(made)
}

// checkNewStore returns an error unless the plan covers some evidence and all that the new cluster's servers remember, and a
// drill there would keep callers out.
func (a *attempt) checkNewStore(store report.Store, earlier ...evidence) error {
	if has := store.ClusterVersion; a.Drill && has != 0 && has < version.Fifth && !a.isRepeat() {
		return fmt.Errorf("nothing was restored, since a drill at cluster version %d can serve callers that were not given its ID\n"+
			"start the drill's members from this build, on empty disks", has)
	}
	return a.check(append(earlier, a.recollected(store)...))
}

func (a *attempt) outcome(contents backup.Contents) Outcome {
	o := Outcome{Contents: contents}
	passed, ahead := a.given.split(a.file.CompleteUntil())
	if !passed.isEmpty() {
		o.Advice += fmt.Sprintf("\n--advanced-to %v has no effect, since real time had passed that by the backup's date", passed)
	}
	if !ahead.isEmpty() && a.file.CompleteUntil() < a.file.Time {
		o.Advice += fmt.Sprintf("\nthe old store had an outage or a restore, in which it may have gone back; so the advances count from %s", dateOf(a.file.CompleteUntil()))
	}
	if a.leads.Groups > catalog.RestoreSlack {
		o.Advice += fmt.Sprintf("\nwrong clocks, in the old cluster or in one that a receipt names, leave the groups %d s ahead; they work that off", a.leads.Groups/stamp.Second)
	}
	if !a.Drill {
		o.After = a.after()
		o.Advice += adviceAfter(o.After, a.file.LeastOffset, a.sent.Advances(a.to))
	}
	return o
}

// carryOut restores the backup, and reads the result back.
func (a *attempt) carryOut(ctx context.Context) (unrecorded, err error) {
	if a.Overrule {
		if err := a.into.OverruleWitnesses(ctx); err != nil {
			return nil, err
		}
	}
	if !a.isRepeat() {
		_ = a.record(a.before.Store, true) // It is tried again below.
	}
	tooLate, err := a.restore(ctx)
	if errors.Is(err, admin.ErrRefused) && tooLate {
		return nil, fmt.Errorf("%v\nthat was found late, so this restore may still take effect, and halt the other cluster; "+
			"to keep that one, stop the new members now and empty their disks", err)
	}
	if errors.Is(err, admin.ErrRefused) && !a.mayHaveRestored(ctx) {
		for _, d := range a.drafts {
			d.withdraw()
		}
	}
	if err != nil {
		return nil, err
	}
	after, err := a.readBack(ctx)
	if err != nil {
		return nil, err
	}
	if own := slices.DeleteFunc(slices.Clone(a.receipts), func(f filed) bool { return f.Into != after.Cluster }); a.isRepeat() && len(own) > 0 {
		return confirm(own), nil
	}
	return a.record(after, false), nil
}

// restore sends the backup, and gives the go-ahead if all is well after the wait. It reports whether it called the restore off
// after a go-ahead, when its entry may be in the log though no status shows it yet.
func (a *attempt) restore(ctx context.Context) (tooLate bool, err error) {
	ctx, callOff := context.WithCancelCause(ctx)
	var checks sync.WaitGroup
	defer checks.Wait() // The caller goes on to change what the checks read.
	defer callOff(nil)
	heed := func(err error) error {
		if errors.Is(err, admin.ErrRefused) {
			callOff(err)
		}
		return err
	}
	// These only spare the operator the rest of the wait. It is the gate that keeps the restore from taking effect.
	for _, check := range []func() error{a.watch.Survivors, a.checkNoOtherRestore, func() error { return a.checkLateServers(ctx) }} {
		checks.Go(func() {
			for dial.Sleep(ctx, admin.LookInterval) {
				_ = heed(check())
			}
		})
	}
	var wentAhead atomic.Bool
	err = a.into.RestoreIf(ctx, backup.Encode(a.sent), a.to, a.ClocksAhead, func(ctx context.Context, lastly func() error) error {
		err := a.watch.Clear(ctx, func() error { return cmp.Or(a.checkLateServers(ctx), a.checkNoOtherRestore(), lastly()) })
		wentAhead.CompareAndSwap(false, err == nil)
		return heed(err)
	})
	switch cause := context.Cause(ctx); {
	case err == nil || errors.Is(err, admin.ErrRefused):
		return false, err
	case errors.Is(cause, admin.ErrRefused):
		return wentAhead.Load(), cause
	case wentAhead.Load():
		return false, fmt.Errorf("%w\nthe store had the go-ahead, so the restore may still take effect; repeat the command to find out", err)
	}
	return false, errors.Join(err, a.watch.Doubts())
}

// checkLateServers returns an error if servers that have started since the plan was vetted know better, or if no leader says.
func (a *attempt) checkLateServers(ctx context.Context) error {
	now, err := a.into.Summary(ctx, "")
	switch refused := refusal(a.checkNewStore(now.Store)); {
	case refused != nil:
		return refused
	case err != nil || now.Unconfirmed:
		return admin.ErrUnconfirmed
	}
	return nil
}

// mayHaveRestored reports whether a restore that has failed may have taken effect: it can be called off too late.
func (a *attempt) mayHaveRestored(ctx context.Context) bool {
	now, err := a.into.Summary(ctx, "")
	return err != nil || len(now.Groups) > 0
}

// record writes the receipt. It returns an error unless that is in the first of its places.
func (a *attempt) record(into report.Store, pending bool) (err error) {
	r := a.receipt(into.Cluster)
	r.At, r.Pending, r.Members = max(r.At, stamp.At(into.Time)), pending, membersOf(into)
	for _, d := range slices.Backward(a.drafts) {
		err = d.write(r)
	}
	return err
}

// readBack returns the new store, once it is seen to have the plan's offsets. A member of an older build takes a restore for a
// repeat of the one that made its cluster, though it names further advances.
func (a *attempt) readBack(ctx context.Context) (report.Store, error) {
	after, err := a.into.Summary(ctx, "")
	var made *catalog.Backup
	if err == nil {
		made, err = a.backUp(ctx)
	}
	if err == nil {
		err = a.checkOffsets(made)
	}
	if err != nil && !errors.Is(err, admin.ErrRefused) {
		err = fmt.Errorf("the store has taken the restore, but it could not be read back; repeat the command before any database uses it: %w", err)
	}
	return after.Store, err
}

// backUp returns a backup of the new cluster. Nothing else has the offsets of tenants that are yet to be created again.
func (a *attempt) backUp(ctx context.Context) (*catalog.Backup, error) {
	file, err := a.into.Backup(ctx)
	if err != nil {
		return nil, err
	}
	return backup.Decode(file)
}

// checkOffsets returns an error unless a backup of the new cluster has the plan's offsets. The receipt gets the offsets that it
// finds, which may be those of another operator's restore.
func (a *attempt) checkOffsets(made *catalog.Backup) error {
	found := made.Leads(0, a.now)
	if newShortfall().add(found, evidence{leads: catalog.Leads{Least: a.leads.Least, Tenants: a.leads.Tenants}}) {
		return refusal(errors.New("this cluster has groups already, from a restore with fewer advances; restore into a new store, on empty disks"))
	}
	a.leads.Least, a.leads.Tenants = found.Least, found.Tenants
	return nil
}

const assumptions = `nothing was restored. The backup holds %s.
A restore is safe only if all of this is so, and it will not guess:

  1. The old store %v and its servers have stopped, and will never start again.
     Say so with --old-cluster-stopped. To rehearse beside a cluster that is in use, give --drill instead.
  2. You know the furthest that any tenant was advanced, or created above, after %s.
     Give --advanced-to TENANT=TIMESTAMP for each, or say --advanced-to none. If you do not know which tenants,
     give --advanced-to TIMESTAMP, which sets every tenant ahead for good.
     An advanced tenant that has come from another cell counts too, if that cell is gone.
     An earlier restore may be an advance too. If its receipt is not beside this file, give the value that it printed.
  3. The old store's clocks were never more than %d s ahead of the new store's.
     If they were, give as --advanced-to the timestamp that they would show now,
     had they never been stopped or set right, and add --old-clocks-ahead`
