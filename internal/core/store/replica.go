package store

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/replica"
	"github.com/ledgerline/tso/internal/core/store/witness"
	"github.com/ledgerline/tso/internal/core/wire"
)

// This file has the calls that a shell makes of the member's replica. Package replica has their details.

type (
	// Witness is a process that the store is waiting on.
	Witness = witness.Witness
	// Succession is what a member of a restored cluster says to the members of the cluster that it replaces.
	Succession = witness.Succession
	// Job is the applying of a slow entry, which the shell does outside any event.
	Job = replica.Job
)

// SupersedeInterval is how often it should say so.
const SupersedeInterval = replica.SupersedeInterval

// Catalog returns the member's catalog, to be read before the next event.
func (m *Member) Catalog() *catalog.Catalog { return m.catalog }

// Err is non-nil once this member must stop, because it was started in the wrong cluster or its build is too old.
func (m *Member) Err() error { return m.replica.Err() }

// Serving reports whether this member is proven, and no restart of the store is under way.
func (m *Member) Serving() bool { return m.replica.Serving() }

// Installing reports whether this member is saving a log or a term that replaces its own.
func (m *Member) Installing() bool { return m.replica.Installing() }

// Leading reports whether this member is the store's leader, as far as it knows.
func (m *Member) Leading() bool { return m.replica.Leading() }

// Ready returns nil if this member is serving and knows of a leader, or else an error that says what it is waiting for.
func (m *Member) Ready() error { return m.replica.Ready() }

// Routing is Ready for a client that keeps to one member for its routes. That is TiKV's, which cannot be given a drill's ID.
func (m *Member) Routing() error {
	if m.catalog.IsDrill() {
		return wire.Drill
	}
	return m.replica.Routing()
}

// Saving returns nil unless this member's disk is full, failing or hung.
func (m *Member) Saving() error { return m.replica.Saving() }

// Ailing reports whether this member's clients would be better off with another.
func (m *Member) Ailing() bool { return m.replica.Ailing() }

// Halted reports whether this member has evidence that the store has gone back.
func (m *Member) Halted() bool { return m.replica.Halted() }

// Outsider reports whether this process is not, or is no longer, one of the store's.
func (m *Member) Outsider() bool { return m.replica.Outsider() }

// Members returns the addresses of the store's members, as far as this process knows.
func (m *Member) Members() []ids.Address { return m.replica.Latest().Members }

// Peers returns the addresses of the other processes that this member talks to as members.
func (m *Member) Peers() []ids.Address { return m.peers.Addresses(peers.Anyone) }

// Referral returns a present member for an outsider to send a caller to.
func (m *Member) Referral(now clock.Instant) ids.Address { return m.replica.Referral(now) }

// Witnesses returns the processes that the store is waiting on, as far as this member knows.
func (m *Member) Witnesses() []Witness { return m.replica.Witnesses() }

// NoteCopiedDisk says that this member has started on a copy of a data directory. Call it before the first event.
func (m *Member) NoteCopiedDisk() { m.replica.NoteCopiedDisk() }

// HaltFor halts this member for a witness that is to be believed.
func (m *Member) HaltFor(w Witness) { m.replica.HaltFor(w) }

// TakeWrites removes and returns the next batch to save, in order, or nil. The shell calls Saved once the batch is
// synced, and gets no other batch until then.
func (m *Member) TakeWrites() []raftlog.Write { return m.replica.TakeWrites() }

// Saved says that the last batch from TakeWrites is on the disk.
func (m *Member) Saved(now clock.Instant) {
	m.begin(now)
	wasStuck := m.replica.Log().SavingFor(peers.StallLimit, now) && !m.replica.CanCommit()
	m.replica.Saved()
	if wasStuck {
		m.announceRecovery()
	}
	m.replica.Settle()
}

// TakeJob returns a job for the shell to Run and then to pass to FinishJob, or nil. There is one at a time.
func (m *Member) TakeJob() *Job { return m.replica.TakeJob() }

// FinishJob takes in the result of a job that has run.
func (m *Member) FinishJob(now clock.Instant, job *Job) {
	m.begin(now)
	m.replica.FinishJob(job)
	m.replica.Settle()
}

// LendCatalog returns the catalog, which any goroutine may then read until ReturnCatalog. There is one loan at a time, and no
// entry is applied meanwhile.
func (m *Member) LendCatalog() *catalog.Catalog { return m.replica.LendCatalog() }

// ReturnCatalog ends the loan.
func (m *Member) ReturnCatalog(now clock.Instant) {
	m.begin(now)
	m.replica.ReturnCatalog()
	m.replica.Settle()
}

// Resign asks a leader to hand over to the member that is furthest along.
func (m *Member) Resign(now clock.Instant) {
	m.begin(now)
	if m.Leading() {
		m.replica.HandOverLead()
	}
	m.replica.Settle()
}

// Overrule makes this member disregard some witnesses for a while.
func (m *Member) Overrule(now clock.Instant, addresses []ids.Address) {
	m.begin(now)
	m.replica.Overrule(addresses)
	m.replica.Settle()
}

// Supersede takes in a call from a member of a restored cluster.
func (m *Member) Supersede(now clock.Instant, call Succession) {
	m.begin(now)
	m.replica.Supersede(call)
}

// ConfirmRevokedKeys calls done, during this event or a later one. If current is true, then every key whose
// revocation was committed before this call is in the catalog or in pending. The caller must refuse both.
func (m *Member) ConfirmRevokedKeys(now clock.Instant, done func(pending []ids.RevokedKey, current bool)) {
	m.begin(now)
	m.replica.ConfirmRevokedKeys(done)
}
