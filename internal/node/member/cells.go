package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// The store's leader has one goroutine for each other cell, which carries calls there and answers back. The catalog decides all that
// is said (see package cells), so a new leader just goes on. No request for a timestamp waits for any of this.

const (
	// greetInterval is how often a cell is greeted when there is nothing else to say. It must be well within a restore's wait.
	greetInterval = time.Second
	// callTimeout is how long one call may take, with its retries through the other store's elections.
	callTimeout = 4 * time.Second
	// callPause is the least time between full batches, which leaves both stores to their other work, and between vain calls.
	callPause = 100 * time.Millisecond
	// longestCallPause is what the pause after failed calls doubles to. Each may cost both stores a handshake at every member.
	longestCallPause = 2 * time.Second
	// redialInterval is how long a link keeps its connections under TLS. They would go on working when no new one can be made, as for
	// a create, and the status would say that all is well.
	redialInterval = 10 * greetInterval
)

// cellLinks is the state of those goroutines. The core's lock guards it.
type cellLinks struct {
	changed dial.Signal
	refused dial.Signal // A trusted cell has called before it was linked, and so must trust this one by now.
	// The last command and the role that changed was raised for.
	command ids.Revision
	leading bool

	trusted    []cells.Authority     // As the credentials were last told.
	inheriting map[ids.ClusterID]int // How many goroutines are taking over each cell's pasts.
	// unreachable holds the Members of each cell that answers only at its other addresses. See addresses.go.
	unreachable map[ids.ClusterID][]ids.Address
}

// followCells runs after every event.
func (n *Node) followCells() {
	c, l := n.member.Catalog(), &n.cells
	if len(c.Cells.Cells)+len(l.trusted) == 0 || l.command == c.Trail.Command.Revision && l.leading == n.member.Leading() {
		return
	}
	l.command, l.leading = c.Trail.Command.Revision, n.member.Leading()
	l.changed.Raise()
	same := func(a, b cells.Authority) bool { return bytes.Equal(a.Certificates, b.Certificates) }
	if n.credentials != nil && !slices.EqualFunc(l.trusted, c.Cells.Authorities, same) {
		var all []*x509.Certificate
		for _, a := range c.Cells.Authorities {
			authorities, _ := trust.ParseAuthorities(a.Certificates) // The leader has checked them.
			all = append(all, authorities...)
		}
		l.trusted = c.Cells.Authorities
		n.credentials.AcceptCells(all)
	}
}

// duty is one goroutine's job: to call a cell, to compare IDs with one, to wait for a trusted one to answer, or with none of those to
// settle the tenants that are due.
type duty struct {
	cell       ids.ClusterID
	generation uint64 // This cell's. Each begins the questions of a restore anew.
	compare    ids.ClusterID
	changes    uint64 // Of the Common with that cell. Each begins a new comparison.
	awaited    string
}

func (n *Node) cellDuties() (duties []duty) {
	n.Do(func(clock.Instant) {
		c := n.member.Catalog()
		if !n.member.Leading() {
			return
		}
		for _, name := range c.Cells.Awaited() {
			duties = append(duties, duty{awaited: name})
		}
		if len(c.Groups) == 0 {
			return
		}
		for i, cell := range c.Cells.Cells {
			if i > 0 && (cell.Standing == cells.Linked || cell.AskFrom != 0) {
				duties = append(duties, duty{cell: cell.ID, generation: c.Cells.Cells[cells.Here].Generation})
			}
			if cell.Standing == cells.Linked && cell.Common.ToCompare() != (ids.Span{}) && cell.AskFrom == 0 {
				duties = append(duties, duty{compare: cell.ID, changes: cell.Common.Changes})
			}
		}
		if c.Cells.Due.Len() > 0 && !c.Cells.Withholding {
			duties = append(duties, duty{})
		}
	})
	return duties
}

// tendCells keeps one goroutine running for each duty, until ctx ends.
func (n *Node) tendCells(ctx context.Context) {
	type worker struct {
		wake dial.Signal
		stop context.CancelFunc
	}
	var running sync.WaitGroup
	defer running.Wait()
	for workers := map[duty]worker{}; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.cells.changed:
		}
		duties := n.cellDuties()
		for d, w := range workers {
			w.wake.Raise()
			if !slices.Contains(duties, d) {
				w.stop()
				delete(workers, d)
			}
		}
		for _, d := range duties {
			if _, runs := workers[d]; !runs {
				ctx, stop := context.WithCancel(ctx)
				w := worker{dial.NewSignal(), stop}
				workers[d] = w
				running.Go(func() { n.doDuty(ctx, d, w.wake) })
			}
		}
	}
}

func (n *Node) doDuty(ctx context.Context, d duty, wake dial.Signal) {
	switch {
	case d.cell != 0:
		l := &cellLink{Node: n, cell: d.cell, wake: wake, disconnect: func() {}}
		l.run(ctx)
		l.sayFarewell()
	case d.compare != 0:
		n.keepComparing(ctx, d.compare)
	case d.awaited != "":
		for dial.Sleep(ctx, callPause/10) {
			n.linkAwaited(ctx, d.awaited)
			select {
			case <-ctx.Done():
			case <-n.cells.refused:
			case <-time.After(longestCallPause):
			}
		}
	default:
		for dial.Sleep(ctx, callPause/4) {
			n.exchange(ctx, catalog.CellOperands{})
		}
	}
}

// linkAwaited completes the addition of a trusted cell, if that now trusts this one.
func (n *Node) linkAwaited(ctx context.Context, name string) {
	var a cells.Authority
	n.Do(func(clock.Instant) {
		for _, a = range n.member.Catalog().Cells.Authorities {
			if a.Name == name {
				return
			}
		}
	})
	answer, err := n.Greet(ctx, a.Members, a.Certificates)
	if err != nil || answer.Problem != "" || a.Name != name {
		return
	}
	operands := &catalog.CellOperands{Name: name, Answer: &cells.Answer{Header: answer.Header}}
	_, err = n.Submit(ctx, catalog.Operation{Kind: catalog.AddCell, Members: a.Members, Cell: operands, Automatic: true})
	if err != nil && ctx.Err() == nil {
		n.Log.Warn("cannot add a trusted cell", "cell", name, "error", err)
		dial.Sleep(ctx, longestCallPause)
	}
}

// exchange submits an Exchange, and returns the next call, if it has succeeded and there is one.
func (n *Node) exchange(ctx context.Context, operands catalog.CellOperands) *cells.Call {
	outcome, _ := n.Submit(ctx, catalog.Operation{Kind: catalog.Exchange, Cell: &operands}) // The next attempt starts from the catalog.
	return outcome.Call
}

// cellLink calls one cell.
type cellLink struct {
	*Node
	cell ids.ClusterID
	wake dial.Signal

	client     admin.Client // It has no members until it is connected.
	authority  []byte
	disconnect func()
	dialed     clock.Instant
	pause      time.Duration // After the last call, if that failed.
	searching  atomic.Bool   // Its other addresses are being tried.
}

func (l *cellLink) run(ctx context.Context) {
	defer func() { l.disconnect() }()
	var call *cells.Call // A failed call is repeated as it is, so a cell that is down costs this one's log nothing.
	var greeted clock.Instant
	var told cells.Listing // By the last greeting, as is the next.
	var toldAdvances cells.Advances
	var replacedAreDropped bool
	for ctx.Err() == nil {
		began := clock.Now()
		at, wants, greeting := l.look()
		if int(at) < len(greeting.Header) && (greeting.Header[at].Own != told.Own || greeting.Header[at].OwnRuns != told.OwnRuns) { // That cell's callers may be waiting for this.
			told, greeted = greeting.Header[at], 0
		}
		if greeting.Header[cells.Here].Advances != toldAdvances { // This cell may be lost at any moment.
			toldAdvances, greeted = greeting.Header[cells.Here].Advances, 0
		}
		if call == nil && wants {
			call = l.exchange(ctx, catalog.CellOperands{To: at})
		}
		switch {
		case call != nil && call.Ask != nil && !replacedAreDropped: // The last answer to an Ask ends the withholding.
			call, replacedAreDropped = l.prepareToAsk(ctx, call, greeting)
		case call != nil:
			call = l.carry(ctx, call, began)
		case wants:
			dial.Sleep(ctx, callPause/10) // Tenants are being sealed on the answer that an earlier leader got.
		case greeted.TryReset(greetInterval, began):
			l.carry(ctx, greeting, began)
		default:
			select {
			case <-ctx.Done():
			case <-l.wake:
			case <-time.After(greetInterval - began.Sub(greeted)):
			}
		}
	}
}

// prepareToAsk takes the step that comes before a restored cell's first Ask, and returns the call to make next.
func (l *cellLink) prepareToAsk(ctx context.Context, ask, greeting *cells.Call) (_ *cells.Call, done bool) {
	next := l.carry(ctx, greeting, clock.Now())
	if l.pause == 0 { // The cell has answered.
		done = l.dropReplaced(ctx, l.cell) == nil
	}
	if !done {
		dial.Sleep(ctx, callPause)
	}
	return cmp.Or(next, ask), done
}

// look reads the catalog, and connects anew if the cell's addresses or authorities have changed.
func (l *cellLink) look() (at cells.Index, wants bool, greeting *cells.Call) {
	var members []string
	var authority []byte
	l.Do(func(clock.Instant) {
		c := l.member.Catalog()
		greeting = c.Greeting(l.cell)
		if found, known := c.Cells.WithID(l.cell); known {
			at, wants, members = found, c.Cells.Wants(found), l.addressesOf(c, l.cell)
			authority = c.Cells.AuthorityOf(l.cell, "")
		}
	})
	isStale := l.credentials != nil && !wants && clock.Now().Sub(l.dialed) > redialInterval
	if isStale || !slices.Equal(members, l.client.Members) || !bytes.Equal(authority, l.authority) {
		l.disconnect()
		l.client, l.disconnect = l.clientOf(members, authority).Connected()
		l.authority, l.dialed = authority, clock.Now()
	}
	return at, wants, greeting
}

// carry makes a call, and returns the one to make next.
func (l *cellLink) carry(ctx context.Context, call *cells.Call, began clock.Instant) *cells.Call {
	answer, err := exchangeWith(ctx, l.client, call)
	if err != nil { // A restore may have put another cluster at the addresses. And gRPC would dial again and again meanwhile.
		l.disconnect()
		l.client.Members = nil
		l.tryOtherAddresses(ctx)
	}
	if err == nil && len(answer.Header) > 0 && answer.Header[0].ID != l.cell {
		answer = &cells.Answer{Problem: "its addresses now belong to another cell, " + answer.Header[0].ID.Hex()}
	}
	if err == nil && answer.Problem != "" {
		err = errors.New(answer.Problem)
	}
	if ctx.Err() != nil {
		return nil
	}
	news, trouble := false, err
	if err == nil && answer.Delay != "" {
		trouble = errors.New(answer.Delay)
	}
	l.Do(func(clock.Instant) {
		l.member.NoteCellTrouble(l.cell, trouble)
		news = answer != nil && l.member.Catalog().IsNews(answer)
	})
	if err == nil {
		l.pause = 0
		l.followAuthority(ctx, answer)
	}
	switch {
	case !news && err != nil:
		l.pause = min(max(2*l.pause, callPause), longestCallPause)
		if errors.Is(err, trust.ErrRejected) || errors.Is(err, api.ErrUnknownAuthority) { // Only an operator can change that.
			l.pause = longestCallPause
		}
		dial.Sleep(ctx, l.pause)
		if call.Turn == (ids.Position{}) {
			return nil
		}
		return call
	case !news && call.Turn == ids.Position{}:
		return nil
	}
	vain := len(answer.Placed)+len(answer.Arrived)+len(answer.Refused) == 0 && answer.Page == nil && len(call.Offers)+len(call.Moves) > 0
	if len(call.Offers) == cells.Batch || vain || answer.Withholding {
		dial.Sleep(ctx, callPause-clock.Now().Sub(began)) // No tenant has stopped on this answer yet.
	}
	next := l.exchange(ctx, catalog.CellOperands{Answer: answer})
	if next != nil && len(answer.Placed) > 0 && len(next.Moves) == 0 { // They are better served here for now.
		dial.Sleep(ctx, callPause)
	}
	return next
}

// followAuthority keeps the link through the steps by which the cell replaces its authority.
func (l *cellLink) followAuthority(ctx context.Context, answer *cells.Answer) {
	if bytes.Equal(l.authority, answer.Authority) || !trust.IsNextStep(l.authority, answer.Authority) {
		return
	}
	renewal, takes := &cells.Renewal{Cell: l.cell, Old: l.authority, New: answer.Authority, Vouchers: answer.Vouchers}, false
	l.Do(func(clock.Instant) { takes = l.member.Catalog().TakesRenewal(renewal) })
	if takes {
		l.exchange(ctx, catalog.CellOperands{Renewal: renewal})
	}
}

// sayFarewell tells a cell that has just been removed so, which ends its reservations. Under its own authority it cannot ask any more.
func (l *cellLink) sayFarewell() {
	var greeting *cells.Call
	var members []string
	l.Do(func(clock.Instant) {
		c := l.member.Catalog()
		if at, known := c.Cells.WithID(l.cell); known && c.Cells.Cells[at].Standing == cells.Removed && l.member.Leading() {
			greeting, members = c.Greeting(l.cell), l.addressesOf(c, l.cell)
		}
	})
	if greeting != nil && l.authority != nil {
		_, _ = exchangeWith(l.Running, l.clientOf(members, l.authority), greeting) // A cell that is gone needs no word.
	}
}

func (n *Node) clientOf(members []string, authority []byte) admin.Client {
	client := admin.Client{Members: members, Credentials: n.credentials}
	if authorities, err := trust.ParseAuthorities(authority); err == nil && n.credentials != nil {
		client.Credentials = n.credentials.ForCell(authorities)
	}
	return client
}

func exchangeWith(ctx context.Context, client admin.Client, call *cells.Call) (*cells.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answer, err := client.Exchange(ctx, call)
	if errors.Is(err, admin.ErrRefused) && client.Credentials != nil { // The connection may be older than this cell's authority.
		answer, err = admin.Client{Members: client.Members, Credentials: client.Credentials}.Exchange(ctx, call)
	}
	switch {
	case err == nil:
		return answer, nil
	case trust.IsOfUnknownAuthority(err):
		return nil, api.ErrUnknownAuthority
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("no leader answers%s", strings.TrimPrefix(err.Error(), context.DeadlineExceeded.Error()))
	}
	return nil, err
}

// Greet implements api.Cells.
func (n *Node) Greet(ctx context.Context, members []ids.Address, authority []byte) (*cells.Answer, error) {
	var greeting *cells.Call
	n.Do(func(clock.Instant) { greeting = n.member.Catalog().Greeting(0) })
	return exchangeWith(ctx, n.clientOf(convert.Strings[string](members), authority), greeting)
}

// Answer implements api.Cells.
func (n *Node) Answer(ctx context.Context, call *cells.Call, admit func([]cells.Authority) error) (answer *cells.Answer, err error) {
	var trusted []cells.Authority
	n.Do(func(clock.Instant) {
		if !n.member.Leading() || !n.member.Serving() {
			err = n.member.NotLeader()
			return
		}
		trusted, answer = n.member.Catalog().Cells.Authorities, n.member.Catalog().Glance(call)
	})
	if err == nil {
		err = admit(trusted)
		if err != nil {
			n.cells.refused.Raise()
		}
	}
	switch {
	case err != nil:
		return nil, err
	case len(call.Probe) > 0 || call.Pasts != nil:
		return n.answerProbe(ctx, call)
	case call.Emptied:
		return n.answerEmptied(call)
	case answer != nil:
		return answer, nil
	}
	outcome, err := n.Submit(ctx, catalog.Operation{Kind: catalog.Exchange, Cell: &catalog.CellOperands{Call: call}})
	if err != nil || len(outcome.Answer.Placed) == 0 {
		return outcome.Answer, err
	}
	answer = new(*outcome.Answer)
	n.Do(func(now clock.Instant) {
		if !n.member.CanServeArrivals(now) { // The tenants are better served where they are, and will be offered again.
			answer.Placed, answer.Delay = nil, "it has no live server"
		}
	})
	return answer, nil
}

// Relay implements api.Cells.
func (n *Node) Relay(ctx context.Context, leader ids.Address, request *tsov1.ExchangeRequest) (*tsov1.ExchangeResponse, error) {
	client := admin.Client{Members: []string{string(leader)}, Credentials: n.credentials, Source: n.Endpoint.Source()}
	n.Do(func(clock.Instant) { client.Cluster = n.member.Catalog().Cluster })
	return client.Relay(ctx, request)
}

// Trouble implements api.Cells.
func (n *Node) Trouble(cell ids.ClusterID) (trouble string) {
	n.Do(func(clock.Instant) { trouble = n.member.CellTrouble(cell) })
	return trouble
}
