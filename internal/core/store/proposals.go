package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Each proposal of a server enters the log. A server's key may have been stolen, so each address may
// propose only so much. The limits are several times what a server needs that is the primary of every group. A server
// repeats a proposal that is dropped.

const (
	// proposalCost is what any proposal takes of its server's time, and listCost what the longest list takes besides.
	proposalCost = 500 * time.Microsecond
	listCost     = 200 * time.Millisecond
	// blanketSaving is how many groups a blanket raise covers for the work of one that is listed.
	blanketSaving = 8
	// proposalCredit is how much of its time a server may use in advance.
	proposalCredit = time.Second
)

// longestList returns how many groups a server may list in one message. Its view may be from before some merges.
func (m *Member) longestList() int { return 2*len(m.catalog.Groups) + catalog.MaxCommandGroups }

// lengthOf returns the work of a proposal, as a number of listed groups.
func (m *Member) lengthOf(p *catalog.Proposal) int {
	length := len(p.Raise) + len(p.Claim)
	if p.Closing != nil {
		length += len(p.Closing.Taken)
	}
	if p.Blanket != 0 {
		length = max(length, m.catalog.Leads(p.Server)/blanketSaving)
	}
	if r := p.Register; r != nil {
		length += (len(r.Zone) + len(r.Build.Name)) / 16 // About the bytes of one raise.
	}
	return length
}

// chargeProposal counts a proposal against its server's limit, and reports whether the proposal may enter the log.
func (m *Member) chargeProposal(p *catalog.Proposal) (allowed bool) {
	length, bucket := m.lengthOf(p), m.contacts.proposals[p.Server]
	if length > m.longestList() || bucket.Debt(m.now) > proposalCredit {
		return false
	}
	if m.contacts.proposals == nil {
		m.contacts.proposals = map[ids.Address]rate.Bucket{}
	}
	bucket.Spend(m.now, proposalCost+listCost*time.Duration(length)/time.Duration(m.longestList()))
	m.contacts.proposals[p.Server] = bucket
	return true
}

// isForged reports whether a proposal says what an incarnation has issued or will issue, and lacks its secret. Successors and
// the bounds rely on such a report, so the server's key is not enough. spec/reports.pml models this.
func (m *Member) isForged(p *catalog.Proposal, secret ids.Secret) bool {
	//plant:false-report value = false
	return (p.Leave || p.Fenced != 0 || p.Passed != 0) && secret.Incarnation() != p.Incarnation
}
