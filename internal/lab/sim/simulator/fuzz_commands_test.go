package simulator

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/distort"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
	grpcstream "github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// noCells is a leader that can reach no other cell.
type noCells struct{ api.Cells }

func (noCells) Greet(context.Context, []ids.Address, []byte) (*cells.Answer, error) {
	return nil, errors.New("nobody answers")
}

func (noCells) Trouble(ids.ClusterID) string { return "" }

func (noCells) Consult(context.Context, catalog.Operation) (stamp.Timestamp, error) { return 0, nil }

func (noCells) PrepareRemoval(context.Context, *catalog.Operation, bool) error { return nil }

// No series of commands may stop a member or a server, now or when the members next start. The commands come through the
// real gRPC service, or past it and straight to the leader, among servers' proposals. They repeat IDs, and have empty and huge fields.
// Fuzz with -fuzzminimizetime 0.
func FuzzSequencesOfCommands(f *testing.F) {
	for _, seed := range distort.Seeds(8, 600) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		choices := distort.New(data[:min(len(data), 2000)])
		c := &careless{World: smallWorld(), draw: rand.New(choices)}
		c.overhearSecrets()
		address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: leaderAPI{World: c.World}, Cells: noCells{}})
		conn := assert.Must(grpcstream.Connect(address, nil, trust.Store))
		defer conn.Close()
		for !choices.Spent() && c.Failure == nil {
			switch c.draw.IntN(4) {
			case 0:
				c.Deliver(c.operation())
			case 1:
				c.propose()
			default:
				_, err := tsov1.NewAdminClient(conn).Change(t.Context(), c.request())
				if code := status.Code(err); code == codes.Internal || code == codes.Unknown {
					t.Fatalf("the operator got no usable answer: %.300v", err)
				}
			}
			c.Run(sim.Pick(c.draw, 0, 0, sim.Milli, 20*sim.Milli))
		}
		c.Run(time.Second)
		look(t, tsov1.NewAdminClient(conn))
		scene.Each(c.Members, (*sim.Machine).Kill)
		scene.Each(c.Members, (*sim.Machine).Start)
		c.Run(2 * time.Second)
		if c.Failure != nil {
			t.Fatal(c.Failure)
		}
	})
}

// careless draws commands that name what exists, and then distorts them.
type careless struct {
	*sim.World
	draw    *rand.Rand
	secrets map[ids.Incarnation]ids.Secret
}

func (c *careless) distort(pointer any) {
	for range sim.Pick(c.draw, 0, 0, 1, 1, 3) {
		distort.Field(c.draw, pointer)
	}
}

func (c *careless) number() uint64 { return 1 + c.draw.Uint64N(sim.Pick[uint64](c.draw, 3, 8)) }

func (c *careless) address() ids.Address { return sim.Pick(c.draw, c.Others(c.Clients...)...).Address }

func (c *careless) id() uint64 {
	return sim.Pick(c.draw, 0, 1, 2, uint64(c.Requests), uint64(c.Requests))
}

// request draws any operation that the API has, from its descriptor.
func (c *careless) request() *tsov1.ChangeRequest {
	applied := c.Catalog().Applied
	request := &tsov1.ChangeRequest{Id: c.id(), BasedOn: &tsov1.Position{Term: applied.Term, Revision: uint64(applied.Revision)}}
	operations := request.ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	operation := request.ProtoReflect().Mutable(operations.Get(c.draw.IntN(operations.Len()))).Message()
	for i := range operation.Descriptor().Fields().Len() {
		field := operation.Descriptor().Fields().Get(i)
		value := protoreflect.ValueOf(c.number())
		switch field.Kind() {
		case protoreflect.StringKind:
			value = protoreflect.ValueOf(string(c.address()))
		case protoreflect.Uint64Kind:
		default:
			continue
		}
		switch {
		case c.draw.IntN(6) == 0: // The field stays empty.
		case field.IsList():
			operation.Mutable(field).List().Append(value)
		default:
			operation.Set(field, value)
		}
	}
	c.distort(request)
	if _, err := proto.Marshal(request); err != nil {
		return c.request() // Its text is not UTF-8, so no client can send it.
	}
	return request
}

func (c *careless) operation() catalog.Operation {
	op := catalog.Operation{
		Kind: sim.Pick(c.draw, append([]catalog.Kind{
			catalog.Restore, catalog.Limit, catalog.Finalize, catalog.RemoveServer, catalog.AddMember, catalog.RemoveMember, catalog.RevokeKeys,
		}, sim.OperationKinds...)...),
		ID: c.id(), Tenants: []ids.TenantID{ids.TenantID(c.number())}, Groups: []ids.GroupID{ids.GroupID(c.number())}, Target: ids.GroupID(c.number()),
		Server: c.address(), Members: []ids.Address{c.address(), c.address()}, To: sim.Pick(c.draw, 0, stamp.At(sim.Origin.Add(time.Hour))), Event: &catalog.Event{},
	}
	c.distort(&op)
	return op
}

// propose sends a member a proposal in the name of a real server.
func (c *careless) propose() {
	server, g := sim.Pick(c.draw, c.Catalog().ServersWhere(nil)...), sim.Pick(c.draw, c.Catalog().GroupsWhere(nil)...)
	p := sim.Pick(c.draw,
		catalog.Proposal{Leave: true}, catalog.Proposal{Fenced: c.Catalog().Applied.Revision},
		catalog.Proposal{Claim: []catalog.Claim{{Group: g.ID, Epoch: g.Epoch}}},
		catalog.Proposal{Raise: []catalog.Raise{{Group: g.ID, Epoch: g.Epoch, Ceiling: g.Ceiling}}},
		catalog.Proposal{Register: &catalog.Register{Seen: c.Catalog().Changed, Lease: server.Lease, Build: server.Build}})
	p.Server, p.Incarnation = server.Address, server.Incarnation
	if p.Register != nil {
		p.Server, p.Incarnation = sim.Pick(c.draw, p.Server, "newcomer:1"), ids.Incarnation(c.number())
	}
	c.distort(&p)
	to, message := sim.Pick(c.draw, c.Members...), &msg.Message{Cluster: c.Catalog().Cluster, Proposal: &p, Secret: c.secrets[p.Incarnation]}
	to.Perform(func(now clock.Instant) { to.Member().Step(now, p.Server, message) })
}

// overhearSecrets learns those of the servers, without which members would drop some kinds of proposal unread.
func (c *careless) overhearSecrets() {
	c.secrets = map[ids.Incarnation]ids.Secret{}
	c.Disturb(c.Servers, c.Members, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Secret != 0 {
			c.secrets[m.Secret.Incarnation()] = m.Secret
		}
		return false
	}})
	assert.That(c.Await(5*time.Second, func() bool { return len(c.secrets) == len(c.Servers) }), "a server has proposed nothing")
}

// look demands that `tso status` and `tso events` would still work.
func look(t *testing.T, member tsov1.AdminClient) {
	seen, statusErr := member.Status(t.Context(), &tsov1.StatusRequest{})
	_, activityErr := member.Activity(t.Context(), &tsov1.ActivityRequest{})
	if err := errors.Join(statusErr, activityErr); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal([]byte(seen.Json), new(report.Status)); err != nil {
		t.Fatal(err)
	}
}

// leaderAPI is the shell between the gRPC service and a simulated leader. It waits for outcomes only briefly, so that commands overlap.
type leaderAPI struct {
	api.Store // The calls that the target does not make.
	*sim.World
}

func (l leaderAPI) atLeader(do func(*sim.Member, clock.Instant) error) error {
	m, err := l.Leader(), error(&store.NotLeaderError{})
	if m != nil {
		l.Requests++
		m.Perform(func(now clock.Instant) { err = do(m.Member(), now) })
	}
	return err
}

func (l leaderAPI) Submit(_ context.Context, op catalog.Operation) (outcome catalog.Outcome, err error) {
	ended := false
	err = l.atLeader(func(p *sim.Member, now clock.Instant) error {
		p.Submitted[l.Requests] = func(o catalog.Outcome) { outcome, ended = o, true }
		return p.Submit(now, l.Requests, op)
	})
	switch {
	case err != nil:
		return outcome, err
	case !l.Await(4*sim.Milli, func() bool { return ended }):
		return outcome, context.DeadlineExceeded
	case outcome.Err != nil:
		return outcome, outcome.Err
	}
	return outcome, nil
}

func (l leaderAPI) Plan(op catalog.Operation) (plan []*catalog.Transfer, err error) {
	err = l.atLeader(func(p *sim.Member, _ clock.Instant) error {
		var refusal *catalog.Error
		plan, refusal = p.Plan(op)
		if refusal != nil {
			return refusal
		}
		return nil
	})
	return plan, err
}

func (l leaderAPI) Rebalance(_ context.Context, basis *ids.Position, _ bool) (ops []catalog.Operation, err error) {
	err = l.atLeader(func(p *sim.Member, now clock.Instant) (err error) {
		ops, err = p.Rebalance(now, l.Requests, basis)
		return err
	})
	return ops, err
}

func (l leaderAPI) Status() report.Status { return l.Members[0].Member().Status(l.Members[0].Perform) }

func (l leaderAPI) Activity(of report.Subject) report.Activity {
	return l.Members[0].Member().Activity(l.Members[0].Perform, of)
}

func (l leaderAPI) BusiestGroups() []report.Usage {
	return l.Members[0].Member().BusiestGroups(l.Members[0].Perform)
}

func (l leaderAPI) ReadAbout(_ int, read func(*catalog.Catalog) *catalog.Error) error {
	return l.Read(read)
}

func (l leaderAPI) Read(read func(*catalog.Catalog) *catalog.Error) error {
	if refusal := read(l.Catalog()); refusal != nil {
		return refusal
	}
	return nil
}

func (l leaderAPI) Note(e catalog.Event) {
	_ = l.atLeader(func(p *sim.Member, now clock.Instant) error { p.Note(now, e); return nil })
	// The service waits for the event in real time, in which the world stands still.
	l.Await(time.Second, func() bool {
		return slices.ContainsFunc(l.Catalog().History.ByKind[catalog.CommandEvent], func(saved *catalog.Event) bool { return saved.ID == e.ID })
	})
}
