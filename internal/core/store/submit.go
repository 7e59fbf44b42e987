package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reads"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

const (
	// maxProposed is how many entries of submissions may be in the log and not yet applied. A transfer's fence queues
	// behind them all, while the sealed tenants get no timestamps. A submission that waits outside the log has sealed
	// nothing yet, and so delays no tenant.
	maxProposed = 16
	// Small creations and deletions share entries, since an entry costs every member and server far more than one of them does.
	// While maxPartFull entries are under way, the next waits to be filled. A full one is applied in a few milliseconds.
	maxSharers       = 64
	maxSharerTenants = 16
	maxPartFull      = 2
	// largeTenants is the length of a list from which an entry can take long to cross a thin link.
	largeTenants = 4096
	// backlogLimit is how long submissions may keep waiting before all of them are refused as busy. If operators outpace
	// a slow disk, the queue would otherwise grow until every command's caller had given up before its turn.
	backlogLimit = 2 * time.Second
	// removalMemory is how long the leader remembers a RemoveServer, which is time for many repeats even among many commands.
	removalMemory = time.Minute
)

// submissions are operators' commands that the leader has taken, and the catalog does not show yet.
type submissions struct {
	waiting, proposed []*catalog.Submit
	waitingSince      clock.Instant // When waiting was last empty.
	listing           listing
}

// any reports whether one of them matches.
func (s *submissions) any(match func(*catalog.Operation) bool) bool {
	matches := func(submit *catalog.Submit) bool { return match(&submit.Operations[0]) }
	return slices.ContainsFunc(s.waiting, matches) || slices.ContainsFunc(s.proposed, matches)
}

// concernBalancer reports whether a round of the balancer could undo any of them.
func (s *submissions) concernBalancer() bool {
	return s.any(func(op *catalog.Operation) bool { return !op.Churn() })
}

// sharers returns how many of the first waiting submissions may share an entry, and whether that leaves room for another.
func (s *submissions) sharers() (count int, hasRoom bool) {
	for _, submit := range s.waiting {
		op := &submit.Operations[0]
		if count == maxSharers || !op.Churn() || len(op.Tenants) > maxSharerTenants {
			return count, false
		}
		count++
	}
	return count, count < maxSharers
}

// mayBeSuperseded reports whether a command other than op names one of op's addresses, and the catalog does not show it yet.
func (s *submissions) mayBeSuperseded(op catalog.Operation) bool {
	named := func(address ids.Address) bool {
		return address != "" && (address == op.Server || address == op.Replacement)
	}
	return s.any(func(other *catalog.Operation) bool {
		return other.ID != op.ID && (named(other.Server) || named(other.Replacement))
	})
}

// Submit proposes an operator's operation. The outcome appears in Outcomes, unless this member stops leading first, in
// which case the operator repeats the operation at the new leader. An operation whose outcome is Busy must be repeated
// too.
func (m *Member) Submit(now clock.Instant, request catalog.RequestID, op catalog.Operation) error {
	m.begin(now)
	defer m.replica.Settle()
	//plant:init-despite-witness cond = false
	if err := cmp.Or(m.refuseIfRemembered(op), m.refuseIfRecollected(op)); err != nil {
		return err
	}
	if err := m.replica.RefuseToForm(); err != nil {
		return err
	}
	if !m.Leading() || !m.Serving() {
		return m.NotLeader()
	}
	if err := m.catalog.CheckVersionOf(op); err != nil {
		return err
	}
	if m.refuseIfLate(op) != nil {
		return ErrGoAheadExpired
	}
	if m.catalog.MustWait(op) {
		return m.deferRestore(op)
	}
	if op.Replacement != "" && !m.caughtUp() {
		return m.NotLeader() // It is judged by the steps that earlier leaders took.
	}
	unknown := m.catalog.CheckMayJudge(op)
	if unknown != nil && !m.caughtUp() {
		return m.NotLeader()
	}
	if refusal := cmp.Or(unknown, m.refuseIfOvertaken(op)); refusal != nil {
		m.Outcomes = append(m.Outcomes, catalog.Outcome{Request: request, Err: refusal})
		return nil
	}
	if op.Kind == catalog.RevokeKeys {
		op.Basis = nil // It can undo nothing, and must not fail because a flood of commands has made the catalog forget its Basis.
	}
	op, outcome := m.catalog.Review(op, m.clocks.Time(m.now))
	switch {
	case outcome == nil:
	case !m.caughtUp():
		return m.NotLeader()
	case m.logsRefusal(op, outcome.Err):
		op.Refusal = outcome.Err
		m.submit(request, op)
		return nil
	default:
		outcome.Request = request
		m.conclude(*outcome)
		m.confirmSaved()
		return nil
	}
	if op.Kind == catalog.RemoveServer && m.keepsRenewing(op) {
		op.Reason = fmt.Sprintf("server %s is running", op.Server)
	}
	if waitsFor := m.fillSeat(op); waitsFor != "" {
		m.Outcomes = append(m.Outcomes, catalog.Outcome{Request: request, Err: &catalog.Error{Problem: waitsFor, Next: "repeat the command in a moment", Busy: true}})
		return nil
	}
	// A step of a change of members enters the log before the catalog has checked op, so the leader checks instead.
	//plant:late-member-change drop term2
	if m.catalog.AwaitsMembers(op) && !m.duties.submissions.mayBeSuperseded(op) {
		op.Reason = m.changeMembers(op)
	}
	m.submit(request, op)
	return nil
}

// refuseIfOvertaken makes a command begin again if something that supersedes nothing in the catalog could falsify its checks.
func (m *Member) refuseIfOvertaken(op catalog.Operation) *catalog.Error {
	s := &m.duties.submissions
	switch {
	case op.Basis == nil || m.catalog.Carries(op):
	case op.Kind == catalog.Split && m.catalog.Version < version.GuardsInLog:
		if m.duties.rebalance || s.any(func(other *catalog.Operation) bool { return other.Automatic }) {
			return &catalog.Error{Problem: "a round of the balancer is under way", Next: "repeat the command in a moment", Busy: true}
		}
	case op.Kind == catalog.RevokeKeys: // Its sender has found, at its Basis, that a majority of the members can do without the key.
		rival := func(other *catalog.Operation) bool { return other.Kind == catalog.RevokeKeys && other.ID != op.ID }
		//plant:revocations-add-up cond = false
		if !m.caughtUp() || s.any(rival) || m.catalog.RevokedKeys.Revision > op.Basis.Revision {
			return &catalog.Error{Problem: "another revocation may have come between", Next: "repeat the command", Superseded: true}
		}
		if m.duties.membership || op.Basis.Before(m.catalog.Membership.Since) {
			return &catalog.Error{Problem: "the store's members may have changed meanwhile", Next: "repeat the command", Superseded: true}
		}
	}
	return nil
}

// logsRefusal reports whether the leader's own refusal of an attempt must go through the log.
func (m *Member) logsRefusal(op catalog.Operation, err *catalog.Error) bool {
	return err != nil && err.Final() && m.catalog.KeepsRefusalOf(op)
}

// ErrRestoreMustWait tells the submitter of a Restore to let catalog.RestoreWait pass, and to submit it again with
// Waited set.
var ErrRestoreMustWait = errors.New("a restore must wait before it starts")

// ErrGoAheadExpired tells the submitter of a Restore to ask the operator's command again, which may be gone by now.
var ErrGoAheadExpired = errors.New("the restore could not be proposed before its command's go-ahead expired")

// refuseIfLate takes a restore out of the queue once its go-ahead has expired. Its repeat gets ErrGoAheadExpired.
func (m *Member) refuseIfLate(op catalog.Operation) *catalog.Error {
	if op.GoAheadUntil == 0 || m.now < op.GoAheadUntil {
		return nil
	}
	return &catalog.Error{Problem: ErrGoAheadExpired.Error(), Next: "repeat the command", Busy: true}
}

// deferRestore returns ErrRestoreMustWait, unless the restore would be refused after the wait too. It leaves the check of
// the backup's contents to the submitter, and to the catalog when it applies the entry.
func (m *Member) deferRestore(op catalog.Operation) error {
	if !m.caughtUp() {
		return m.NotLeader()
	}
	// The catalog's time is that of its last entry, which in a store without groups may be old.
	current := *m.catalog
	latest, _ := m.clocks.Latest(m.now)
	current.Time = max(current.Time, latest)
	op.Backup, op.Part = op.Backup.Outline(), catalog.Part{}
	if _, refusal := current.Plan(op, ""); refusal != nil {
		return refusal
	}
	return ErrRestoreMustWait
}

// Note asks the leader to add an event to the catalog's history. The event is lost if there is no leader.
func (m *Member) Note(now clock.Instant, e catalog.Event) {
	m.begin(now)
	defer m.replica.Settle()
	if m.Serving() {
		m.forward(&catalog.Command{Note: &e})
	}
}

// keepsRenewing reports whether the server of a RemoveServer has gone on renewing for a second since the command first
// came. The catalog alone cannot tell, since a server that has just stopped is live there too.
func (m *Member) keepsRenewing(op catalog.Operation) bool {
	d := &m.duties
	if d.removals == nil {
		d.removals = map[uint64]clock.Instant{}
	}
	maps.DeleteFunc(d.removals, func(_ uint64, since clock.Instant) bool { return !since.Within(removalMemory, m.now) })
	d.removals[op.ID] = cmp.Or(d.removals[op.ID], m.now)
	return slices.ContainsFunc(m.detector.All(), func(c *detector.Server) bool {
		return c.Address == op.Server && c.Heard.Sub(d.removals[op.ID]) > time.Second
	})
}

// caughtUp reports whether this member leads, and its catalog holds all that earlier leaders committed.
func (m *Member) caughtUp() bool {
	return m.Leading() && m.Serving() && m.replica.AppliedOwnTerm()
}

// Plan returns the transfers that an operation would start, and changes nothing. Call ConfirmLead first.
func (m *Member) Plan(op catalog.Operation) ([]*catalog.Transfer, *catalog.Error) {
	return m.PreparePlan(op)(m.catalog)
}

// PreparePlan does the part of Plan that needs the member. The function that it returns does the rest, and may be given a
// clone of the catalog outside any event.
func (m *Member) PreparePlan(op catalog.Operation) func(*catalog.Catalog) ([]*catalog.Transfer, *catalog.Error) {
	refusal := cmp.Or(m.refuseForMembers(op), m.refuseIfRecollected(op), m.catalog.CheckMayJudge(op))
	builds, now := m.withMemberBuilds(op).MemberBuilds, m.clocks.Time(m.now)
	return func(c *catalog.Catalog) ([]*catalog.Transfer, *catalog.Error) {
		if refusal != nil {
			return nil, refusal
		}
		op, outcome := c.Review(op, now)
		if outcome != nil && outcome.Err != nil && !outcome.Err.Busy {
			return nil, outcome.Err
		}
		op.MemberBuilds = builds
		return c.Plan(op, "")
	}
}

// ConfirmLead finds out whether this member still leads. A deposed leader believes for a while that it leads, though
// its catalog lacks what the new leader has committed. ConfirmLead calls done during this event or a later one. If
// done's error is nil, the catalog then holds all that was committed before ConfirmLead was called, apart from
// routine entries.
func (m *Member) ConfirmLead(now clock.Instant, done func(error)) {
	m.begin(now)
	defer m.replica.Settle()
	if !m.caughtUp() || m.replica.ReadsAreFull() {
		done(m.NotLeader())
		return
	}
	//plant:deposed-backup instead done(nil)
	m.replica.Read(reads.WholeCatalog, func(current bool) {
		if current {
			done(nil)
		} else {
			done(m.NotLeader())
		}
	})
}

// electionsFailed is how long a member must have had no leader before it gives a backup itself.
const electionsFailed = 3 * time.Second

// ConfirmLog is ConfirmLead for a store that cannot save a command, or even a vote. It passes done this member's saved
// log, which holds all that was committed before the call, and may hold more.
func (m *Member) ConfirmLog(now clock.Instant, done func(raftlog.Image, error)) {
	m.begin(now)
	defer m.replica.Settle()
	anotherMayLead := !m.Leading() && m.replica.Led().Within(electionsFailed, now)
	if anotherMayLead || !m.replica.MayRead(reads.OnlyEra) || m.replica.ReadsAreFull() {
		done(raftlog.Image{}, m.NotLeader())
		return
	}
	m.replica.Read(reads.OnlyEra, func(current bool) {
		if current && m.replica.Log().Holds(m.catalog.Applied) {
			done(m.replica.Image(), nil)
		} else {
			done(raftlog.Image{}, m.NotLeader())
		}
	})
}

// NotLeader is the error that sends an operator to the leader.
func (m *Member) NotLeader() error {
	if m.Outsider() {
		return &NotLeaderError{Leader: m.Referral(m.now), Outsider: true}
	}
	if m.replica.Leader() == nil || m.Leading() {
		return &NotLeaderError{}
	}
	return &NotLeaderError{Leader: m.replica.Leader().Address}
}

// submit queues an operator's command, which enters the log once fewer than maxProposed are outstanding.
func (m *Member) submit(request catalog.RequestID, ops ...catalog.Operation) {
	s := &m.duties.submissions
	if len(s.waiting) == 0 {
		s.waitingSince = m.now
	}
	s.waiting = append(s.waiting, &catalog.Submit{Request: request, Operations: ops})
	m.proposeWaiting()
}

func (m *Member) proposeWaiting() {
	s := &m.duties.submissions
	if !s.waitingSince.Within(backlogLimit, m.now) {
		kept := 0
		if len(s.waiting) > 0 && s.waiting[0] == s.listing.of { // Two long lists would otherwise displace each other for ever.
			kept, s.waitingSince = 1, m.now
		}
		for _, late := range s.waiting[kept:] {
			refusal := &catalog.Error{Problem: "commands come faster than the store can save them", Next: "repeat the command in a moment", Busy: true}
			m.Outcomes = append(m.Outcomes, catalog.Outcome{Request: late.Request, Err: refusal})
		}
		s.waiting = slices.Delete(s.waiting, kept, len(s.waiting))
	}
	for len(s.proposed) < maxProposed && len(s.waiting) > 0 {
		count, hasRoom := s.sharers()
		if hasRoom && len(s.proposed) >= maxPartFull {
			return
		}
		// A crowd's commands could not be confirmed before the next round of saves in any case.
		if due := m.duties.confirmations.committee.nextDue; hasRoom && m.now < due {
			m.tickAt = min(m.tickAt, due)
			return
		}
		count = m.admitWaiting(max(count, 1))
		if count == 0 {
			continue
		}
		next := s.waiting[0]
		next.Operations[0] = m.withRecollectedCells(m.withMemberBuilds(m.catalog.Trim(next.Operations[0])))
		if m.goesAhead(next) && !m.sendList(next) || m.mustWaitForLog(next.Operations[0]) {
			return
		}
		entry := *next
		for _, more := range s.waiting[1:count] {
			entry.More = append(entry.More, catalog.Submission{Request: more.Request, Operation: more.Operations[0]})
		}
		command := &catalog.Command{Submit: &entry}
		if m.goesAhead(next) {
			command.Submit = s.listing.withoutList()
		}
		if !m.propose(command) {
			return
		}
		s.listing.of = nil
		s.waiting, s.proposed = slices.Delete(s.waiting, 0, count), append(s.proposed, &entry)
	}
}

// admitWaiting checks each of the first waiting submissions, which are about to share an entry, and returns how many are left. The
// checks come only now, since the members and their room may have changed while the commands waited.
func (m *Member) admitWaiting(count int) (left int) {
	s, ahead := &m.duties.submissions, 0
	for _, earlier := range s.proposed {
		ahead += earlier.GrowthBound()
	}
	for range count {
		next := s.waiting[left]
		op := &next.Operations[0]
		refusal := cmp.Or(m.refuseForMembers(*op), m.refuseForClocks(*op), m.refuseIfLate(*op), m.refuseForRoom(*op, ahead))
		//plant:sharers-unchecked before if left > 0 { refusal = nil }
		if m.logsRefusal(*op, refusal) {
			op.Refusal = refusal
		} else if refusal != nil {
			m.Outcomes = append(m.Outcomes, catalog.Outcome{Request: next.Request, Err: refusal})
			s.waiting = slices.Delete(s.waiting, left, left+1)
			continue
		}
		left++
		ahead += next.GrowthBound()
	}
	return left
}

// mustWaitForLog reports whether an operation is too large to enter the log behind what is under way there.
func (m *Member) mustWaitForLog(op catalog.Operation) bool {
	if op.Kind == catalog.Restore { // The log may hold a copy of it already, and has room for only one whole backup.
		return len(m.duties.submissions.proposed) > 0 || !m.caughtUp()
	}
	return len(op.Tenants) > largeTenants && m.largeEntryMustWait()
}

// largeEntryMustWait reports whether an entry that is slow to send or to apply would hold up tenants, since no entry can overtake
// it. So large entries go one at a time, and give way for a while to a failover or a transfer that has begun.
func (m *Member) largeEntryMustWait() bool {
	s := &m.duties.submissions
	transfers := m.duties.rebalance || slices.ContainsFunc(m.catalog.Transfers, func(t *catalog.Transfer) bool { return t.Sealed != 0 })
	return len(s.proposed) > 0 || !m.caughtUp() || (m.failsOver() || transfers) && s.waitingSince.Within(backlogLimit/2, m.now)
}

func (m *Member) failsOver() bool {
	own := &m.peers.Self.Heartbeat
	seconded := func(server ids.Incarnation) bool { return !m.peers.SuspectsAlone(server) }
	inVain := len(own.Suspects) > 0 && len(own.Released) == 0 && !slices.ContainsFunc(own.Suspects, seconded)
	return m.replica.FailoverWaits() && !inVain || m.duties.dismissing || m.duties.dismissed
}

// refuseForClocks turns a restore away while it cannot be given a time. In the queue it would hold up every other command.
func (m *Member) refuseForClocks(op catalog.Operation) *catalog.Error {
	//plant:restore-in-doubt cond = true
	if op.Kind != catalog.Restore || !m.clocks.InDoubt(m.now) {
		return nil
	}
	return &catalog.Error{
		Problem: "the restore is waiting: the clocks of the store's members disagree",
		Next:    "correct the clocks or start the missing members, and repeat the command", Busy: true,
	}
}

// refuseIfRemembered refuses to start a cluster's life beside processes that remember an earlier one. Members that cannot
// form for that reason refuse too, so that the operator is told at once.
func (m *Member) refuseIfRemembered(op catalog.Operation) *catalog.Error {
	empty := m.peers.Count(func(p *peers.Peer) bool { return m.peers.Reachable(p) && p.Heartbeat.Last == storage.Genesis }) >= m.peers.Majority()
	starts := (op.Kind == catalog.Init || op.Kind == catalog.Restore || op.Kind == catalog.Stage) && len(m.catalog.Groups) == 0
	if speaksForStore := empty || m.Leading(); !starts || !speaksForStore {
		return nil
	}
	witnesses := m.Witnesses()
	if len(witnesses) == 0 {
		return nil
	}
	return &catalog.Error{
		Problem: "this store is new, but running processes remember an earlier one: " + report.Abridge(witnesses),
		Next: "if that one had tenants, use `tso restore` and never `tso init`, which would send their timestamps back. " +
			"Restart or stop those processes first, or give --overrule",
	}
}
