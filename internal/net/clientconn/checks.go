package clientconn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
)

// Under TLS, a call returns what a server has said only if a recent revocation check (see package ticket) shows that
// the server was no thief. Each check yields the list of revoked keys. A reply on a stream is good if its server's key is
// not listed. A reply in a datagram is good if every listed key was revoked before its ticket was issued.
//
// Only replies bring checks about, but for ahead.go. So an idle client sends none, one in an outage hardly any, and one that is
// served again sends one. The client's core knows nothing of them: the call waits after the core has finished it.

const (
	// checkInterval is the age at which a check is repeated. The rest of ticket.CheckLife is for finding a member that
	// answers, or for getting a new ticket.
	checkInterval = 2 * time.Second

	// streamCheckWait is that wait on streams, where each member that is asked costs a handshake.
	streamCheckWait = time.Second

	// The members may have lost an old ticket's secret if they answer no datagram for doubtAfter. If they still answer none
	// after stuckAfter, even a new ticket is doubted, and UDP may be blocked. Both cost handshakes, and the cause may be overload.
	doubtAfter, stuckAfter = time.Second, 3 * time.Second

	// askAgainAfter is how long a reply waits for a check. The members may have been replaced, and only a server's replies
	// make the core look for the new ones.
	askAgainAfter = 2 * time.Second

	// maxMembers is the size of the largest store, as in package catalog, which clients do not import.
	maxMembers = 6

	// putOffInterval is the least time between the checks of a client that servers answer without serving it.
	putOffInterval = time.Second
)

// Source is how a reply was authenticated. The zero Source needs no check.
type Source struct {
	Ticket *ticket.Held    // For a datagram.
	Server *trust.Identity // For a stream to a server.
	Member *trust.Identity // For a stream to a member.
}

// checks holds the state of a client's revocation checks.
type checks struct {
	list atomic.Pointer[revokedList]

	due, putOff dial.Signal                 // See judge and NotePutOff.
	called      dial.Signal                 // See NoteCall.
	ahead       atomic.Int64                // When it was last raised.
	needed      atomic.Int64                // When a reply last needed a check.
	waiting     atomic.Int64                // Calls in Believes.
	heard       atomic.Int64                // When a member last answered a check in a datagram.
	answered    atomic.Pointer[answer]      // The latest to a check or a vouching.
	streamed    atomic.Pointer[ids.Address] // The member that last answered on a stream. Nil if one has since in a datagram.

	mu   sync.Mutex    // Held to record a check.
	news chan struct{} // Closed and replaced when a waiting call should look again.
}

// revokedList is the revoked keys of processes and authorities, as the latest check gave them.
type revokedList struct {
	keys    []ids.KeyID // Sorted.
	checked clock.Instant
	passed  atomic.Pointer[ticket.Held] // Spares every call a comparison of the lists.

	additions uint64 // How many lists so far have had a key that the one before lacked.
}

func (l *revokedList) has(key ids.KeyID) bool {
	_, found := slices.BinarySearch(l.keys, key)
	return found
}

// Believes reports whether what came from a source can be believed, and waits a while for a check if that takes one. If it
// returns false, and neither has ctx ended nor the Conn been closed, the caller should ask again, unless it AwaitsMembers.
func (c *Conn) Believes(ctx context.Context, from Source) bool {
	if from == (Source{}) {
		return true
	}
	believed, final := c.judge(from)
	if final {
		return believed
	}
	c.checks.waiting.Add(1)
	defer c.checks.waiting.Add(-1)
	for timeout := time.After(askAgainAfter); ; {
		news := c.checks.next()
		believed, final := c.judge(from)
		if final {
			return believed
		}
		select {
		case <-news:
		case <-timeout:
			c.checks.need(clock.Now()) // The checks go on while the caller asks again.
			return false
		case <-ctx.Done():
			return false
		case <-c.life.Done():
			return false
		}
	}
}

// BelievesMember is like Believes, for a reply from an address of the store, but does not wait. If it returns false for want
// of a check, it has one sent, so that a later reply can be believed.
func (c *Conn) BelievesMember(from Source, at ids.Address) bool {
	if from == (Source{}) {
		return true
	}
	if from.Server != nil {
		return false
	}
	c.NoteWord(from, at)
	believed, _ := c.judge(from)
	return believed
}

// LacksCheck reports whether no member has answered a check recently enough for any reply to be believed.
func (c *Conn) LacksCheck(now clock.Instant) bool {
	list := c.checks.list.Load() // Nil without TLS, where no reply needs a check.
	return list != nil && !list.checked.Within(ticket.CheckLife, now)
}

// AwaitsMembers reports whether a reply is undecided for want of members, as a new one would be. If the whole cluster is
// silent it returns false, since only a new request makes the core try other ways.
func (c *Conn) AwaitsMembers(from Source) bool {
	now := clock.Now()
	if from == (Source{}) || c.life.Err() != nil || !c.handler.Contact().Heard.Within(contactLife, now) {
		return false
	}
	_, final := c.judge(from)
	return !final && (c.LacksCheck(now) || c.tickets == nil || from.Ticket == c.tickets.Latest())
}

// Revocations returns how many checks have shown that some further key is revoked.
func (c *Conn) Revocations() uint64 {
	if list := c.checks.list.Load(); list != nil {
		return list.additions
	}
	return 0
}

// judge says whether a source is to be believed, if the checks so far decide that. It asks for a check if one is due.
func (c *Conn) judge(from Source) (believed, final bool) {
	if from.Member != nil {
		return c.judgeMember(from)
	}
	if from.Ticket != nil && from.Ticket.Discarded() {
		return false, true
	}
	list, now := c.checks.list.Load(), clock.Now()
	if t := from.Ticket; t != nil && !list.passes(t) {
		if t != c.tickets.Latest() {
			return false, true
		}
		t.NoteRetired()
		c.checks.need(now) // The call waits for a new ticket. To ask again before that would only bring another such reply.
		return false, false
	}
	if from.Server != nil && list.covers(from.Server) {
		return false, true
	}
	switch {
	case list.checked.Within(checkInterval, now):
	case from.Ticket != nil && c.expectsVouching(from.Ticket, now):
		c.checks.needed.Store(int64(now)) // That is a check too. If it is late, askUntilVouched has one sent.
	default:
		c.checks.need(now)
	}
	believed = (from.Ticket == nil || c.isVouched(from.Ticket, now)) && list.checked.Within(ticket.CheckLife, now)
	believed = believed && (from.Server == nil || c.isClearedByTwo(from, now))
	return believed, believed
}

func (k *checks) need(now clock.Instant) {
	k.needed.Store(int64(now))
	k.due.Raise()
}

func (k *checks) noteAnswer(asked clock.Instant) {
	now := clock.Now()
	k.answered.Store(&answer{now, now.Sub(asked)})
}

// passes reports whether a ticket is from a secret that no listed key knows.
func (l *revokedList) passes(t *ticket.Held) bool {
	if len(l.keys) == 0 || l.passed.Load() == t {
		return true
	}
	if t.LacksAnyOf(l.keys) {
		return false
	}
	l.passed.Store(t)
	return true
}

// NotePutOff says that a server's reply has ended no call. A thief could put a client off for good, and never give it a
// value to check.
func (c *Conn) NotePutOff(by Source) {
	if by == (Source{}) {
		return
	}
	now := clock.Now()
	// Any member's answer under a retired ticket says so. In an outage the core asks members anyway.
	asking := by.Ticket != nil && c.checks.streamed.Load() == nil && clock.Instant(c.outage.asked.Load()).Within(checkInterval, now)
	if !asking && !c.checks.list.Load().checked.Within(checkInterval+putOffInterval, now) {
		c.checks.putOff.Raise()
	}
}

// covers reports whether a server is revoked. A list is not held against members, or one false list would part the client
// from every member that could correct it.
func (l *revokedList) covers(who *trust.Identity) bool {
	return who.Role == trust.Server && l.lists(who)
}

func (l *revokedList) lists(who *trust.Identity) bool {
	return l.has(who.Key) || slices.ContainsFunc(who.Issuers, l.has)
}

// checkDue reports whether replies have lately needed a check, and still lack it.
func (c *Conn) checkDue(now clock.Instant) bool {
	list := c.checks.list.Load()
	lacking := !list.checked.Within(checkInterval, now)
	if c.checks.waiting.Load() > 0 {
		return lacking || c.tickets != nil && c.tickets.Latest() != nil && !list.passes(c.tickets.Latest())
	}
	return lacking && clock.Instant(c.checks.needed.Load()).Within(checkInterval, now)
}

// keepChecking sends the checks, until the Conn is closed. It stays with a member that answers.
func (c *Conn) keepChecking() {
	turn, repeats := rand.IntN(1<<16), &pace{quick: quickChecks}
	var putOffAt clock.Instant
	for {
		select {
		case <-c.checks.due:
			turn = c.checkUntilAnswered(turn, repeats)
		case <-c.checks.called:
			c.askAhead(clock.Now())
		case <-c.checks.putOff:
			now := clock.Now()
			again := putOffAt.Within(checkInterval, now)
			if putOffAt.TryReset(putOffInterval, now) {
				turn = c.checkOnce(now, turn, again)
			}
		case <-c.life.Done():
			return
		}
	}
}

// checkers returns the members to send checks to. If the core knows only some of those that the ticket names, it returns all.
func (c *Conn) checkers() []ids.Address {
	known := *c.store.Load()
	if c.tickets == nil || c.tickets.Latest() == nil {
		return known
	}
	return completeFrom(c.tickets.Latest(), known)
}

// completeFrom takes no longer list than a store can have, since the ticket may be a thief's.
func completeFrom(t *ticket.Held, known []ids.Address) []ids.Address {
	if t.Outdated() || len(t.Members) <= len(known) || len(t.Members) > maxMembers || len(without(known, t.Members)) > 0 {
		return known
	}
	return t.Members
}

// checkOnce sends one check, to the next member if the last has not answered, and returns whose turn that was. No call waits
// for the answer, and the cluster may be in trouble, so silence leads to nothing more.
func (c *Conn) checkOnce(now clock.Instant, turn int, again bool) int {
	if again {
		turn++
	}
	members, streamed := c.checkers(), c.checks.streamed.Load()
	member := members[turn%len(members)]
	c.checkByDatagram(member, now, 0)
	if streamed != nil && !again {
		member = *streamed
	}
	if c.tickets == nil || streamed != nil {
		c.checkOnStream(member, now)
	}
	return turn
}

// checkUntilAnswered asks the members in turn for as long as a check is due, and returns whose turn came last.
func (c *Conn) checkUntilAnswered(turn int, repeats *pace) int {
	repeats.begin()
	began, streamTurn := clock.Now(), rand.IntN(1<<16)
	var dialled clock.Instant
	for now := began; c.checkDue(now) && c.life.Err() == nil; now = clock.Now() {
		members, streamed := c.checkers(), c.checks.streamed.Load()
		silence := now.Sub(max(began, clock.Instant(c.checks.heard.Load())))
		c.checkByDatagram(members[turn%len(members)], now, silence)
		stuck := silence >= stuckAfter || now.Sub(began) >= stuckAfter && c.checks.waiting.Load() > 0 && c.checks.list.Load().checked < began
		stuck = stuck && !clock.Instant(c.vouching.heard.Load()).Within(stuckAfter, now) // Then datagrams are only being lost.
		useStream := c.tickets == nil || streamed != nil && now == began ||
			(streamed != nil || stuck) && !c.tickets.Fetching() // A new stream would only slow the fetch, which is a check too.
		if useStream && dialled.TryReset(streamCheckWait, now) {
			if streamed == nil || now != began {
				streamTurn++
				streamed = &members[streamTurn%len(members)]
			}
			c.checkOnStream(*streamed, now)
		}
		if c.await(repeats.next(now, c.checks.answered.Load()), c.checkDue) {
			break
		}
		turn++
	}
	return turn
}

// checkOnStream sends a check on a stream, unless that would take one dial too many.
func (c *Conn) checkOnStream(member ids.Address, now clock.Instant) {
	if c.mayStreamTo(member) {
		c.streams.SendCheck(member, now)
	}
}

// checkByDatagram sends a check under the latest ticket, if there is one. The members have answered none for some time.
func (c *Conn) checkByDatagram(member ids.Address, now clock.Instant, silence time.Duration) {
	if c.tickets == nil || c.tickets.Latest() == nil {
		return
	}
	t := c.tickets.Latest()
	if t.Retired() && c.checks.waiting.Load() > 0 {
		t.RenewNow() // Otherwise clients spread their renewals over some seconds.
	}
	if c.checks.streamed.Load() == nil && (silence >= stuckAfter || silence >= doubtAfter && t.Age() >= ticket.CheckLife) {
		c.doubtTicket(now)
	}
	if silence >= doubtAfter {
		c.doubt(member)
	}
	packet := c.tickets.Seal(nil, ticket.EncodeCheck(now), true)
	if peer, resolved := c.names.Address(string(member)); resolved && packet != nil {
		_ = c.socket.WriteTo(packet, peer) // A failure is the same as a loss on the way.
	}
}

// await waits until something is no longer due, and reports whether that happened within a limit.
func (c *Conn) await(limit time.Duration, due func(clock.Instant) bool) bool {
	timeout := time.After(limit)
	for news := c.checks.next(); due(clock.Now()); news = c.checks.next() {
		select {
		case <-news:
		case <-timeout:
			c.Drain() // In a busy process the answer may only be waiting for the socket's reader.
			return !due(clock.Now())
		case <-c.life.Done():
			return false
		}
	}
	return true
}

// receiveCheckAnswer takes in a member's datagram, and reports whether it was the answer to a check.
func (c *Conn) receiveCheckAnswer(t *ticket.Held, datagram []byte) bool {
	asked, passed, isAnswer := ticket.ParseCheckAnswer(datagram)
	if isAnswer {
		c.checks.heard.Store(int64(clock.Now()))
		c.checks.streamed.Store(nil)
		c.checks.noteAnswer(asked)
	}
	if passed {
		c.checks.record(asked, t.Revoked)
	}
	return isAnswer
}

// noteNewTicket counts the fetch of a ticket as a check, if it was one.
func (c *Conn) noteNewTicket() {
	t := c.tickets.Latest()
	c.vouching.noteIssuer(t)
	for _, other := range t.Others {
		c.vouching.noteIssuer(other)
	}
	c.NoteWord(Source{Ticket: t}, "")
	c.checks.record(t.Checked, t.Revoked)
	c.sendDelayed()
	if len(t.Answering) > 0 {
		c.handler.NoteAnswering(t.Answering)
	}
}

// checker gives a Conn what its streams receive. It is a type of its own to keep these methods out of Conn's.
type checker struct{ *Conn }

func (c checker) Refuses(who *trust.Identity) bool {
	return c.checks.list.Load().covers(who) || c.credentials.Revoked.Covers(*who)
}

func (c checker) ReceiveStanding(from ids.Address, who *trust.Identity, asked clock.Instant, standing ticket.Standing) {
	if !standing.Current {
		return
	}
	c.NoteStreamed(from)
	c.vouching.noteStanding(from, *who, asked, standing)
	c.NoteWord(Source{Member: who}, from)
	c.checks.record(asked, standing.Revoked)
	if c.tickets != nil && c.tickets.Latest() != nil && !c.checks.list.Load().passes(c.tickets.Latest()) {
		c.tickets.Latest().NoteRetired()
	}
}

// NoteStreamed says that a member has answered on a stream. Checks then use that stream, and need no handshake of their own.
func (c *Conn) NoteStreamed(member ids.Address) {
	if !clock.Instant(c.checks.heard.Load()).Within(doubtAfter, clock.Now()) { // Datagrams are better, if they work.
		c.checks.streamed.Store(&member)
	}
}

// record takes in the revoked keys, as a check that was sent at some time has given them.
func (k *checks) record(asked clock.Instant, revoked []ids.KeyID) {
	k.mu.Lock()
	if last, now := k.list.Load(), clock.Now(); last.checked < asked && asked <= now {
		next := &revokedList{keys: slices.Sorted(slices.Values(revoked)), checked: asked, additions: last.additions}
		if slices.ContainsFunc(revoked, func(key ids.KeyID) bool { return !last.has(key) }) {
			next.additions++
		}
		k.list.Store(next)
	}
	k.mu.Unlock()
	k.announce()
}

// next returns a channel that the next announce closes.
func (k *checks) next() <-chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.news
}

func (k *checks) announce() {
	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.news)
	k.news = make(chan struct{})
}
