package msg

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
)

// This file has renewals and grants. The order of their fields is their format: see layout.go.

// Renew asks for a grant. Each server sends one to every store member, several times a lease.
type Renew struct {
	Incarnation ids.Incarnation
	Round       lease.Round // Zero until the sender has seen itself registered.
	Nonce       lease.Nonce
	Links       lease.Links   // See lease.Chain.
	Length      time.Duration // Of the lease that the round asks for.
	// Completed is the latest round that a majority has granted. It goes back only if the sender's memory is restored
	// from a snapshot.
	Completed lease.Round

	// View is how far the sender has followed the catalog.
	View ids.Position
	// Fenced confirms that the sender has seen every seal up to there, and that no other copy of its memory can still issue.
	Fenced ids.Position
	// Committed is the latest committed entry that the sender has seen. A restart elects no leader that lacks it.
	Committed ids.Position
	// Members is the entry that made the membership in the sender's view. It shows up a server of a second store.
	Members ids.Position

	Ready  bool // The sender knows of nothing that keeps it from serving.
	Follow bool // The receiver is the sender's upstream, and should send it deltas.
	// Missed says that the receiver's grant for the latest routine round that is due was lost, or came late.
	Missed bool
	// Isolated says that the sender hears no majority of members. A grant would be of no use to the sender, and would
	// delay its successor.
	Isolated bool
	// Stopped says that this incarnation will never issue again.
	Stopped bool

	// AsksLanes asks for a grant's Lanes. A server sets it once it has a view that it can serve. The fields below are sent only if it is set.
	AsksLanes bool `since:"3"`
	// Taken covers the values that the incarnation has taken, even for requests that it has not answered.
	Taken catalog.Taken `since:"3"`
	// Vouched is the receiver's Grant.Start, once a round that began after that start has been exclusive without the receiver.
	// Until then it is zero. Either value is XORed with the incarnation's ids.Secret.
	Vouched ids.Nonce `since:"3"`
	// RoundTrip is how long round Completed took to get its majority.
	RoundTrip time.Duration `since:"3"`

	// HasSymptoms says that Symptoms are sent too. It implies AsksLanes.
	HasSymptoms bool     `since:"5"`
	Symptoms    Symptoms `since:"5"`

	// HasIdleness says that Idleness is sent too. It implies HasSymptoms.
	HasIdleness bool     `since:"5"`
	Idleness    Idleness `since:"5"`
}

// Idleness lets members bear an idle server's silence for long, but only while nobody waits for it.
type Idleness struct {
	// Roused is the length of lease by which to judge the sender once it has been roused. It is zero unless the sender is idle.
	Roused time.Duration
	// Rest is how much later than usual its next renewal may come. A server that rests has no load, and does not report that.
	Rest time.Duration
	// Passed goes with a rest, and asks for a share in the next catalog.SharedRaise. It is as in a Proposal whose Blanket is View.
	Passed stamp.Timestamp
	// Awaited is a primary that has left a client unanswered, which has then asked the sender.
	Awaited ids.Incarnation
}

// Symptoms are what a server knows of the waits that it causes.
type Symptoms struct {
	// Stalled is the time that it has lately lost to stalls, beyond a tenth of all time. It is MaxStalled at most.
	Stalled time.Duration
	// Queue is how long its requests have lately waited in their socket, plus how much longer its rounds have taken than they can.
	Queue time.Duration
	// Rate is how many requests a second it has read in that time.
	Rate uint64
}

// MaxStalled bounds Symptoms.Stalled, so that a server which has recovered is soon seen to be well.
const MaxStalled = 250 * time.Millisecond

// Grant answers a Renew.
type Grant struct {
	Incarnation ids.Incarnation
	Round       lease.Round // Zero if the member grants nothing.
	Nonce       lease.Nonce // Copied from the Renew.

	// Link is the last of the Renew's links, if the member grants. Start is then the nonce of the member's start if that
	// may have come after the incarnation registered, and otherwise zero.
	Link  lease.Nonce
	Start ids.Nonce
	// Forked says that the member has accepted a link which the Renew lacks. The only other field set is Incarnation.
	Forked bool

	// Completed is set if the Renew named an earlier completed round than a previous Renew did. It is the later of the
	// two rounds, and the only other field set is Incarnation.
	Completed lease.Round
	// Begun is set if a previous Renew had a later round than this one. It is that round, and the only other field set is Incarnation.
	Begun lease.Round

	Changed   ids.Position    // How far the member's view goes.
	KeysAt    ids.Revision    // The last entry of that view that changed the revoked keys.
	CanCommit bool            // As in Heartbeat.
	Time      stamp.Timestamp // The store's time, by a majority of the members' clocks.

	// Dismissing says that the incarnation will get no more grants.
	Dismissing bool
	// Transit is the time to allow, because of their size, for the deltas that the server lacks to reach it.
	Transit time.Duration

	// Lanes is on how many cores the member answers renewals, if the Renew asked. See lease.LaneRate.
	Lanes uint64 `since:"3"`

	// Blanket and BlanketAt are as in Raised, of the server's latest catalog.SharedRaise. They answer a renewal that announces a rest,
	// or one from a server whose own raises are overdue.
	Blanket   stamp.Timestamp `since:"5"`
	BlanketAt ids.Position    `since:"5"`
}
