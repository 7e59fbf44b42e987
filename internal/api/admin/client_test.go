package admin_test

import (
	"context"
	"errors"
	"io"
	"net"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// member is a scripted store behind a real gRPC server. The test sets the leader, and the result of each submission.
type member struct {
	address   string
	leader    atomic.Pointer[member]
	submitted chan catalog.Operation
	outcomes  chan catalog.Outcome
}

func newMember(t *testing.T) *member {
	m := &member{submitted: make(chan catalog.Operation, 1), outcomes: make(chan catalog.Outcome, 1)}
	m.address, _ = apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: m})
	return m
}

func newLeader(t *testing.T, followers ...*member) *member {
	leader := newMember(t)
	for _, m := range append(followers, leader) {
		m.leader.Store(leader)
	}
	return leader
}

func (m *member) Status() report.Status {
	status := report.Status{Store: report.Store{Reporter: ids.Address(m.address)}}
	if leader := m.leader.Load(); leader != nil {
		status.Store.Leader = ids.Address(leader.address)
	}
	return status
}

func (m *member) Outline(report.Focus) report.Status {
	outline := m.Status()
	outline.Partial = true
	return outline
}

func (m *member) BusiestGroups() []report.Usage { return nil }

func (m *member) Activity(report.Subject) report.Activity { return report.Activity{} }

func (m *member) Note(catalog.Event) {}

func (m *member) Overrule([]ids.Address) {}

func (m *member) Plan(op catalog.Operation) ([]*catalog.Transfer, error) {
	c := catalog.New()
	c.Applied = applied
	plan, err := c.Plan(op, "")
	if err != nil {
		return nil, err
	}
	return plan, nil
}

func (m *member) ConfirmLead() error {
	if m.leader.Load() != m {
		return &store.NotLeaderError{Leader: m.Status().Store.Leader}
	}
	return nil
}

func (m *member) BackupOfLog() (*catalog.Backup, error) { return nil, m.ConfirmLead() }

func (m *member) ReadAbout(_ int, read func(*catalog.Catalog) *catalog.Error) error {
	return m.Read(read)
}

func (m *member) Read(func(*catalog.Catalog) *catalog.Error) error { return m.ConfirmLead() }

func (m *member) Rebalance(context.Context, *ids.Position, bool) ([]catalog.Operation, error) {
	return nil, nil
}

func (m *member) Identify(addresses []ids.Address) (ids.ClusterID, []ids.Address) {
	return 1, addresses
}

// applied is the position of every member.
var applied = ids.Position{Term: 2, Revision: 8}

func (m *member) Position() (ids.Position, bool) { return applied, false }

func (m *member) Submit(ctx context.Context, op catalog.Operation) (catalog.Outcome, error) {
	if m.leader.Load() != m {
		return catalog.Outcome{}, &store.NotLeaderError{Leader: m.Status().Store.Leader}
	}
	m.submitted <- op
	select {
	case outcome := <-m.outcomes:
		return outcome, nil
	case <-ctx.Done():
		return catalog.Outcome{}, ctx.Err()
	}
}

// paused returns an address that behaves like a paused process: the kernel accepts connections, and nothing reads
// them.
func paused(t *testing.T) string {
	listener, err := net.Listen("tcp", apitest.AnyPort)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

// far returns an address that leads to another, where each connection takes some time to make.
func far(t *testing.T, address string, delay time.Duration) string {
	listener, err := net.Listen("tcp", apitest.AnyPort)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		time.Sleep(delay)
		if other, err := net.Dial("tcp", address); err == nil {
			defer other.Close()
			go io.Copy(near, other)
			io.Copy(other, near)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

const dead = "127.0.0.1:1"

func client(members ...string) admin.Client { return admin.Client{Members: members} }

func request(t *testing.T, text string) *tsov1.ChangeRequest {
	req := &tsov1.ChangeRequest{}
	if err := prototext.Unmarshal([]byte(text), req); err != nil {
		t.Fatal(err)
	}
	return req
}

func TestEveryOperationReachesTheStoreWhole(t *testing.T) {
	type op = catalog.Operation
	tenants, groups := []ids.TenantID{7}, []ids.GroupID{3}
	leader := newLeader(t)
	for text, want := range map[string]op{
		`init {groups: 3 tenants: 7}`:                  {Kind: catalog.Init, Initial: catalog.Initial{Groups: 3, Tenants: 7}},
		`create_tenants {tenants: 7 group: 2}`:         {Kind: catalog.Create, Tenants: tenants, Target: 2},
		`delete_tenants {tenants: 7}`:                  {Kind: catalog.Delete, Tenants: tenants, GetsBound: true},
		`move_tenants {tenants: 7 to: 2}`:              {Kind: catalog.Move, Tenants: tenants, Target: 2},
		`advance_tenant {tenant: 7 to: 9 force: true}`: {Kind: catalog.Advance, Tenants: tenants, To: 9, Force: true},
		`merge_groups {sources: 3 into: 2}`:            {Kind: catalog.Merge, Groups: groups, Target: 2},
		`split_group {group: 3 tenants: 7}`:            {Kind: catalog.Split, Groups: groups, Tenants: tenants},
		`hand_over_groups {groups: 3 to: "s:1"}`:       {Kind: catalog.Handover, Groups: groups, Server: "s:1"},
		`pin_groups {groups: 3}`:                       {Kind: catalog.Pin, Groups: groups},
		`unpin_groups {groups: 3}`:                     {Kind: catalog.Unpin, Groups: groups},
		`drain_server {address: "s:1"}`:                {Kind: catalog.Drain, Server: "s:1"},
		`undrain_server {address: "s:1"}`:              {Kind: catalog.Undrain, Server: "s:1"},
		`pause_balancer {}`:                            {Kind: catalog.Pause},
		`resume_balancer {}`:                           {Kind: catalog.Resume},
	} {
		leader.outcomes <- catalog.Outcome{}
		if _, err := client(leader.address).Change(t.Context(), request(t, text)); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		got := <-leader.submitted
		want.Basis = new(applied)
		if want.ID, want.Event = got.ID, got.Event; got.ID == 0 || got.Event == nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s was submitted as %+v", text, got)
		}
	}
}

func TestChangeFindsALeaderThatItWasNotGiven(t *testing.T) {
	follower := newMember(t)
	newLeader(t, follower).outcomes <- catalog.Outcome{Group: 9}
	done, err := client(paused(t), dead, follower.address).Change(t.Context(), request(t, `split_group {}`))
	if done.GetGroup() != 9 {
		t.Errorf("Change = %v, %v; want group 9", done, err)
	}
}

func TestChangeOutlivesALeaderThatStallsHalfway(t *testing.T) {
	successor := newMember(t)
	old := newLeader(t, successor)
	go func() {
		<-old.submitted
		successor.leader.Store(successor)
		successor.outcomes <- catalog.Outcome{}
	}()
	if _, err := client(old.address, successor.address).Change(t.Context(), request(t, `merge_groups {}`)); err != nil {
		t.Error(err)
	}
}

func TestDryRunSaysWhatIsImpossibleAndSubmitsNothing(t *testing.T) {
	leader := newLeader(t)
	_, err := client(leader.address).Change(t.Context(), request(t, `dry_run: true pin_groups {groups: 3}`))
	if err == nil || !strings.HasPrefix(err.Error(), "there is no group 3; ") || len(leader.submitted) > 0 {
		t.Errorf("Change: %v, and %d submissions; want only the catalog's words", err, len(leader.submitted))
	}
}

func TestStatusIsTheLeadersOrElseAnyones(t *testing.T) {
	t.Parallel()
	follower := newMember(t)
	c := client(paused(t), dead, follower.address)
	if got, err := c.Status(t.Context()); string(got.Store.Reporter) != follower.address {
		t.Errorf("Status with no leader = %v, %v; want the follower's", got, err)
	}
	leader := newLeader(t, follower)
	if got, err := c.Status(t.Context()); string(got.Store.Reporter) != leader.address {
		t.Errorf("Status = %v, %v; want the leader's", got, err)
	}
}

// The follower may lag, as it does while its disk is full.
func TestStatusWithoutTheLeaderDeniesNoTenant(t *testing.T) {
	t.Parallel()
	follower := newMember(t)
	follower.leader.Store(&member{address: paused(t)})
	status, err := client(follower.address).Status(t.Context())
	if _, denial := status.Tenant(42); err != nil || !status.Unconfirmed || !strings.Contains(denial.Error(), "may be behind") {
		t.Errorf("Status = %+v, %v, and of a tenant: %v", status, err, denial)
	}
}

func TestStatusIsTheLeadersThoughItIsFarAway(t *testing.T) {
	t.Parallel()
	if got, err := client(far(t, newLeader(t).address, 1500*time.Millisecond)).Status(t.Context()); err != nil || got.Unconfirmed {
		t.Errorf("Status = %+v, %v; want the leader's", got, err)
	}
}

func TestRestoreFindsAnOldClusterThatIsFarAway(t *testing.T) {
	t.Parallel()
	near, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: &restored{overrulable{cluster: 1}, 9}})
	old := far(t, near, 3200*time.Millisecond)
	for cluster, runs := range map[ids.ClusterID]bool{1: true, 3: false} {
		t.Run(cluster.Hex(), func(t *testing.T) {
			t.Parallel()
			b := &catalog.Backup{Cluster: cluster, Peers: []ids.Address{dead, ids.Address(old)}}
			if err := (&admin.Lookout{Client: client()}).Watch(t.Context(), b).Clear(t.Context(), nothing); runs && !runsOnlyAt(err, old) || !runs && err != nil {
				t.Errorf("the look gave %v", err)
			}
		})
	}
}

func TestGivingUpSaysWhatEachMemberSaid(t *testing.T) {
	t.Parallel()
	server, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle()})
	_, err := client(dead, server).Change(t.Context(), request(t, `pause_balancer {}`))
	if !errors.Is(err, admin.ErrUnreachable) || !strings.Contains(err.Error(), dead+": connection refused") ||
		!strings.Contains(err.Error(), server+": not a store member") {
		t.Errorf("Change at wrong addresses: %v", err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = client(paused(t)).Change(ctx, request(t, `pause_balancer {}`))
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no answer") {
		t.Errorf("Change at a paused member: %v", err)
	}
}

func (*member) OverruleFiles([]ids.Address) {}
