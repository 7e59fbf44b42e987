package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// Before a leader creates a tenant, it asks every linked cell whether the ID is free. It notes its intent before it asks, and keeps
// it until the entry is applied or it stops leading. A leader that is asked answers from its intents too, and from a catalog that it
// has confirmed to be current. So of two creations of one ID, the one that asks last finds the other. See spec/namesakes.pml.

// intent is a creation that this leader is asking about, or has submitted.
type intent struct{ tenants []ids.TenantID } // Sorted.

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
	own := &intent{slices.Sorted(slices.Values(op.Tenants))}
	defer n.Do(func(clock.Instant) { delete(n.probes.intents, own) })
	for {
		probed, err := n.probeAll(ctx, op, own)
		switch {
		case err != nil:
			return catalog.Outcome{}, err
		case probed.Refusal == nil || !probed.Refusal.Busy:
			// The intent must outlast the entry, even if the operator gives up.
			return n.submit(n.Running, func(now clock.Instant, request catalog.RequestID) error {
				if !n.probes.intents[own] {
					return n.member.NotLeader() // Another leader may have told a cell meanwhile that the IDs are free.
				}
				return n.member.Submit(now, request, probed.With(op))
			})
		case probed.Yield:
			return catalog.Outcome{}, probed.Refusal
		case !dial.Sleep(ctx, callPause/4):
			return catalog.Outcome{}, ctx.Err()
		}
	}
}

// probeAll notes an intent, and asks every linked cell.
func (n *Node) probeAll(ctx context.Context, op catalog.Operation, own *intent) (probed catalog.Probed, _ error) {
	var tenants []ids.TenantID
	var others []cells.Contact
	var clients []*probeClient
	var greeting *cells.Call
	err := n.Read(func(c *catalog.Catalog) *catalog.Error {
		if n.probes.intents == nil {
			n.probes = probes{map[*intent]bool{}, map[ids.ClusterID]*probeClient{}}
		}
		n.probes.intents[own] = true
		tenants, others, greeting = c.ToProbe(op), c.Cells.Others(), c.Greeting(0)
		clients = report.List(others, func(cell cells.Contact) *probeClient { return n.probeClientOf(c, cell) })
		return nil
	})
	if err != nil {
		return probed, err
	}
	var asking sync.WaitGroup
	for i, cell := range others {
		asking.Go(func() {
			client := clients[i].Client
			client.Credentials = n.clientOf(nil, clients[i].authority).Credentials // This may read files, so not under the core's lock.
			for page := range slices.Chunk(tenants, cells.ProbeTenants) {
				answer, err := probe(ctx, client, &cells.Call{Header: greeting.Header, To: cell.ID, Probe: page})
				if err == nil && answer.Header[0].Generation < cell.Generation {
					err = errors.New("a cluster that a restore has replaced answers for it")
				}
				n.Do(func(clock.Instant) {
					n.member.Catalog().Judge(&probed, op, cell, answer, err)
					if err != nil && ctx.Err() == nil && n.probes.clients[cell.ID] == clients[i] {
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
	members, authority := convert.Strings[string](cell.Members), c.Cells.AuthorityOf(cell.ID, "")
	client := n.probes.clients[cell.ID]
	if client == nil || !slices.Equal(client.Members, members) || !bytes.Equal(client.authority, authority) {
		n.probes.drop(cell.ID)
		client = &probeClient{authority: authority}
		client.Client, client.disconnect = admin.Client{Members: members}.Connected()
		n.probes.clients[cell.ID] = client
	}
	return client
}

func probe(ctx context.Context, client admin.Client, call *cells.Call) (*cells.Answer, error) {
	answer, err := exchangeWith(ctx, client, call)
	if err == nil && answer.Problem != "" {
		err = errors.New(answer.Problem)
	}
	return answer, err
}

func (n *Node) answerProbe(call *cells.Call) (answer *cells.Answer, err error) {
	err = n.Read(func(c *catalog.Catalog) *catalog.Error {
		answer = c.AnswerProbe(call, n.probes.isCreating)
		return nil
	})
	return answer, err
}

// CheckApart implements api.Cells.
func (n *Node) CheckApart(ctx context.Context, members []ids.Address, authority []byte, theirs cells.Header) error {
	var tenants owners.Table
	var greeting *cells.Call
	err := n.Read(func(c *catalog.Catalog) *catalog.Error {
		at, known := c.Cells.WithID(theirs[0].ID)
		// A cell that was linked before its restore may have tenants that have left, and the link is what makes it drop them.
		if linked := known && c.Cells.Cells[at].Standing == cells.Linked; !linked && !theirs.Links(c.Line()) && theirs[0].ID != c.Line() {
			tenants, greeting = c.Owners, c.Greeting(0)
		}
		return nil
	})
	if err != nil {
		return err
	}
	client, disconnect := n.clientOf(convert.Strings[string](members), authority).Connected()
	defer disconnect()
	var common []ids.TenantID
	for from := ids.TenantID(1); from != 0 && len(common) == 0; {
		page := tenants.From(from)
		var asked []ids.TenantID
		from = 0
		for tenant := range page {
			if len(asked) == cells.ProbeTenants {
				from = tenant
				break
			}
			asked = append(asked, tenant)
		}
		if len(asked) == 0 {
			break
		}
		answer, err := probe(ctx, client, &cells.Call{Header: greeting.Header, Probe: asked})
		if err != nil {
			return &catalog.Error{Problem: fmt.Sprintf("nothing was added: that cell cannot be asked for its tenants: %v", err), Next: "repeat the command"}
		}
		for _, f := range answer.Found {
			if f.Use == cells.InUse || f.Use == cells.Creating {
				common = append(common, f.Tenant)
			}
		}
	}
	if len(common) > 0 {
		return &catalog.Error{
			Problem: fmt.Sprintf("nothing was added: both cells have %s, and a caller of both could get the timestamps of either", report.Some("tenant", common)),
			Next: "delete those in one of the cells, and repeat the command, which may then find more; give a new cell none, with `tso init --tenants 0`. " +
				"If no caller of both cells will ask for them, give --force",
		}
	}
	return nil
}
