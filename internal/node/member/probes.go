package member

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
)

// Before a leader creates a tenant, it asks every linked cell whether the ID is free. It notes its intent before it asks, and keeps
// it until the entry is applied or it stops leading. A leader that is asked answers from its intents too, and from a catalog that it
// has confirmed to be current. So of two creations of one ID, the one that asks last finds the other. See spec/namesakes.pml.

// intent is a creation that this leader is asking about, or has submitted.
type intent struct {
	tenants []ids.TenantID // Sorted.
	asked   []cells.Contact
}

// lacksCell reports whether a cell has been linked since the leader asked.
func (i *intent) lacksCell(linked []cells.Contact) bool {
	return slices.ContainsFunc(linked, func(c cells.Contact) bool {
		return !slices.ContainsFunc(i.asked, func(asked cells.Contact) bool { return asked.ID == c.ID })
	})
}

// probes is guarded by the core's lock. It is emptied whenever the member does not lead.
type probes struct {
	intents map[*intent]bool
	clients map[ids.ClusterID]*probeClient
}

// probeClient keeps the connections to a cell from one creation to the next.
type probeClient struct {
	admin.Client
	authority  []byte
	disconnect func()
}

func (p *probes) isCreating(tenant ids.TenantID) bool {
	for i := range p.intents {
		if _, found := slices.BinarySearch(i.tenants, tenant); found {
			return true
		}
	}
	return false
}

// drop closes the connections to a cell, once the calls that are under way have ended.
func (p *probes) drop(cell ids.ClusterID) {
	if client := p.clients[cell]; client != nil {
		time.AfterFunc(callTimeout, client.disconnect)
		delete(p.clients, cell)
	}
}

func (p *probes) end() {
	for cell := range p.clients {
		p.drop(cell)
	}
	p.intents = nil
}

var errMustProbe = errors.New("the linked cells must be asked first")

// create makes one attempt at a Create in a cluster that has linked cells.
func (n *Node) create(ctx context.Context, op catalog.Operation) (catalog.Outcome, error) {
	own := &intent{tenants: slices.Sorted(slices.Values(op.Tenants))}
	defer n.Do(func(clock.Instant) { delete(n.probes.intents, own) })
	for began := clock.Now(); ; {
		probed, err := n.probeAll(ctx, op, own)
		if err == nil && probed.Unasked != 0 && probed.Refusal == nil && op.To == 0 {
			err = n.awaitUsualLead(ctx, op, began)
		}
		if err == nil {
			err = n.coverForgotten(ctx, &probed, op)
		}
		switch {
		case err != nil:
			return catalog.Outcome{}, err
		case probed.Yield && probed.Refusal.Busy, probed.Refusal != nil && probed.Refusal.NotYet:
			return catalog.Outcome{}, probed.Refusal
		case probed.Refusal == nil || !probed.Refusal.Busy:
			// The intent must outlast the entry, even if the operator gives up.
			outcome, err := n.submit(n.Running, func(now clock.Instant, request catalog.RequestID) error {
				if !n.probes.intents[own] {
					return n.member.NotLeader() // Another leader may have told a cell meanwhile that the IDs are free.
				}
				if own.lacksCell(n.member.Catalog().Cells.Others()) { // The comparison with that cell may be over already.
					return &catalog.Error{Problem: "another cell has just been added", Next: "repeat the command", Busy: true}
				}
				return n.member.Submit(now, request, probed.With(op))
			})
			outcome.Advanced, outcome.AdvancedTo = probed.Advanced, probed.AdvancedTo
			return outcome, err
		case !dial.Sleep(ctx, callPause/4):
			return catalog.Outcome{}, ctx.Err()
		}
	}
}

// coverForgotten gives the new tenants of a Create the past that some cell may have forgotten.
func (n *Node) coverForgotten(ctx context.Context, probed *catalog.Probed, op catalog.Operation) error {
	var exchanges []catalog.CellOperands
	cover := func(clock.Instant) { exchanges = n.member.Catalog().CoverForgotten(probed, op) }
	for n.Do(cover); probed.Early; n.Do(cover) {
		if !dial.Sleep(ctx, callPause) {
			return ctx.Err()
		}
	}
	if len(exchanges) == 0 {
		return nil
	}
	for _, operands := range exchanges {
		if err := n.takePasts(ctx, operands); err != nil {
			return err
		}
	}
	n.Do(cover)
	if len(exchanges) > 0 {
		return &catalog.Error{Problem: "another command has one of the tenants in hand", Next: "repeat the command", Busy: true}
	}
	return nil
}

// Consult implements api.Cells.
func (n *Node) Consult(ctx context.Context, op catalog.Operation) (past stamp.Timestamp, _ error) {
	for {
		probed, err := n.probeAll(ctx, op, nil)
		if op.Kind == catalog.Create {
			n.Do(func(clock.Instant) { n.member.Catalog().CoverForgotten(&probed, op) })
		}
		switch {
		case err != nil:
			return 0, err
		case probed.Refusal == nil, probed.Refusal.Busy && op.Kind == catalog.Create: // The command itself would wait.
			return probed.Bound(), nil
		case !probed.Refusal.Busy || !dial.Sleep(ctx, callPause):
			return 0, probed.Refusal
		}
	}
}

// probeAll notes an intent, unless that is nil, and asks the linked cells.
func (n *Node) probeAll(ctx context.Context, op catalog.Operation, own *intent) (probed catalog.Probed, _ error) {
	clients := map[ids.ClusterID]*probeClient{}
	var greeting *cells.Call
	noteIntent := func(c *catalog.Catalog) {
		if n.probes.intents == nil {
			n.probes = probes{map[*intent]bool{}, map[ids.ClusterID]*probeClient{}}
		}
		greeting = c.Greeting(0)
		if own != nil {
			n.probes.intents[own], own.asked = true, c.Cells.Others()
		}
		for _, cell := range c.Cells.Others() {
			clients[cell.ID] = n.probeClientOf(c, cell)
		}
	}
	err := n.readAbout(len(op.Tenants), noteIntent, func(c *catalog.Catalog) *catalog.Error {
		probed = c.BeginProbe(op)
		return nil
	})
	if err != nil {
		return probed, err
	}
	var asking sync.WaitGroup
	for _, cell := range probed.Cells {
		asking.Go(func() {
			client := clients[cell.ID].Client
			client.Credentials = n.clientOf(nil, clients[cell.ID].authority).Credentials // This may read files, so not under the core's lock.
			for page := range slices.Chunk(probed.Tenants, cells.ProbeTenants) {
				answer, err := probe(ctx, client, cell, &cells.Call{Header: greeting.Header, To: cell.ID, Probe: page, JustLooks: own == nil})
				n.Do(func(clock.Instant) {
					n.member.Catalog().Judge(&probed, op, cell, answer, err)
					if err != nil && ctx.Err() == nil && n.probes.clients[cell.ID] == clients[cell.ID] {
						n.probes.drop(cell.ID)
					}
				})
				if err != nil {
					return
				}
			}
		})
	}
	asking.Wait()
	return probed, ctx.Err()
}

func (n *Node) probeClientOf(c *catalog.Catalog, cell cells.Contact) *probeClient {
	members, authority := n.addressesOf(c, cell.ID), c.Cells.AuthorityOf(cell.ID, "")
	client := n.probes.clients[cell.ID]
	if client == nil || !slices.Equal(client.Members, members) || !bytes.Equal(client.authority, authority) {
		n.probes.drop(cell.ID)
		client = &probeClient{authority: authority}
		client.Client, client.disconnect = admin.Client{Members: members}.Connected()
		n.probes.clients[cell.ID] = client
	}
	return client
}

// answerProbe answers a call that asks about IDs, or for pasts. A cell that is about to create a tenant is no longer empty [reopens].
func (n *Node) answerProbe(ctx context.Context, call *cells.Call) (answer *cells.Answer, err error) {
	var reopened cells.Index
	err = n.Read(func(c *catalog.Catalog) *catalog.Error {
		creates := len(call.Probe) > 0 && !call.JustLooks
		mustWait := creates && n.cells.inheriting[call.Header[0].ID] > 0
		answer = c.AnswerProbe(call, func(tenant ids.TenantID) bool { return mustWait || n.probes.isCreating(tenant) })
		if call.Pasts != nil && answer.Problem == "" {
			answer.Pasts = c.PastsFrom(*call.Pasts, len(n.probes.intents))
		}
		if at, known := c.Cells.WithID(call.Header[0].ID); known && creates && c.Cells.Cells[at].EmptiedAt != 0 {
			reopened = at
		}
		return nil
	})
	if reopened != cells.Here {
		err = n.takePasts(ctx, catalog.CellOperands{Pasts: new(cells.Pasts), To: reopened})
	}
	return answer, err
}
