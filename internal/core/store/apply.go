package store

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/feed"
)

// stateMachine is the member as its replica sees it. Every member applies every entry.
type stateMachine struct{ m *Member }

func (s stateMachine) Applied(entry *pb.Entry, command *catalog.Command, result catalog.Result) {
	m := s.m
	m.duties.applied(command)
	m.noteCommand(command, &result)
	if d := result.Delta; d != nil && d.ChangesFiles() {
		m.kept = d.Position
	}
	if command.List != nil {
		m.noteListPart()
	}
	if command.Proposal != nil {
		m.servers().NoteClaimant(command.Proposal)
	}
	for _, outcome := range result.Outcomes {
		//plant:confirms-when-all-saved instead if m.peers.Every(m.peers.Voter) { m.Outcomes = append(m.Outcomes, outcome) }
		m.conclude(m.catalog.Confirm(outcome))
	}
	if result.Delta != nil {
		m.publish(result.Delta)
		m.logOffsets(&result)
		m.tellAwaited(&result)
	}
	if len(result.Outcomes) > 0 && m.Leading() {
		m.confirmSaved()
	}
	if command.Dismissing != nil || len(entry.Data) == 0 {
		m.tickAt = m.now // A failover's next step is this member's release of the server, or a new leader's proposal.
	}
	if result.Shared != nil {
		m.Grants.SetBlanket(result.Shared, m.catalog.Applied, result.Blanket, command.SharedRaise.Passed == 0)
	}
	if p := command.Proposal; p != nil && p.Raises() {
		m.sendRaised(p, result.Ceilings, command.Time)
	}
	for i, saved := range result.Sharers {
		if p := &command.Sharers[i]; p.Raises() {
			//plant:sharers-ceilings-mixed arg2 = [...]catalog.Ceilings{result.Ceilings, saved}[0]
			m.sendRaised(p, saved, command.Time)
		}
	}
	if command.Proposal != nil && command.Proposal.MayShare() {
		m.proposeSharedIfDue()
	}
}

func (s stateMachine) CatalogReplaced(c *catalog.Catalog) {
	m := s.m
	if m.catalog != nil && c.Changed.Before(m.catalog.Changed) {
		// This member followed a second store. Its records of servers hold positions there, which no server will ever reach.
		m.forgetContacts(func(*detector.Server) bool { return true })
	}
	m.logMissedOffsets(c)
	m.catalog, m.feed, m.bounds, m.kept = c, feed.Feed{}, bounds{}, c.Changed
	for _, server := range c.ServersWhere(nil) {
		m.expectRenewals(server)
	}
}

func (s stateMachine) LeaderChanged() { s.m.duties = duties{} }
