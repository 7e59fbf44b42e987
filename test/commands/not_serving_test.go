package commands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
	"github.com/ledgerline/tso/test/rig"
)

// In each of these states a living tenant is unknown to the processes that are asked. No call may say that it does not exist, leave it
// out, or refuse for good.

const (
	living = 100
	// questionTime is how long a call may keep trying, if it is not expected to give up by itself.
	questionTime = 5 * time.Second
)

// question makes one call, and describes its answer unless that is a retryable refusal.
type question func(ctx context.Context) (answer string)

// expectRefusals asks all questions at once.
func expectRefusals(t *testing.T, limit time.Duration, questions map[string]question) {
	var asking sync.WaitGroup
	for name, ask := range questions {
		asking.Go(func() {
			if answer := ask(rig.Deadline(t, limit)); answer != "" {
				t.Errorf("%s: %s", name, answer)
			}
		})
	}
	asking.Wait()
}

func unlessUnavailable(answer any, err error) string {
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
		return ""
	}
	return fmt.Sprintf("got %v, with error %v", answer, err)
}

func fetch(ctx context.Context, method, url string) (code int, body string) {
	response, err := http.DefaultClient.Do(assert.Must(http.NewRequestWithContext(ctx, method, url, nil)))
	if err != nil {
		return http.StatusServiceUnavailable, ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// questionsAt returns the calls of each protocol that a process speaks.
func questionsAt(r *rig.Rig, p *cluster.Process) map[string]question {
	conn := r.DialGRPC(p)
	oracle, operator := tsov1.NewOracleClient(conn), tsov1.NewAdminClient(conn)
	byDatagram := func(request wire.Request) question {
		return func(ctx context.Context) string {
			reply := rig.Exchange(ctx, p, request)
			if !slices.Contains([]wire.Verdict{0, wire.Refused, wire.Parked, wire.Redirected}, reply.Verdict) {
				return fmt.Sprintf("got %+v", reply)
			}
			return ""
		}
	}
	byHTTP := func(method, url string) question {
		return func(ctx context.Context) string {
			if code, body := fetch(ctx, method, url); code != http.StatusServiceUnavailable {
				return fmt.Sprint(code, body)
			}
			return ""
		}
	}
	questions := map[string]question{
		"a datagram":          byDatagram(wire.Request{Tenant: living, Count: 1, Mode: rig.Direct.Mode}),
		"bounds, by datagram": byDatagram(wire.BoundsRequest(0)),
		"HTTP":                byHTTP("POST", rig.TimestampsURL(p.Address, living)),
		"bounds, by HTTP":     byHTTP("GET", "http://"+p.Address+"/v1/bounds"),
		"gRPC": func(ctx context.Context) string {
			return unlessUnavailable(oracle.Reserve(ctx, &tsov1.ReserveRequest{Tenant: living, Count: 1}))
		},
		"bounds, by gRPC": func(ctx context.Context) string {
			return unlessUnavailable(oracle.Bounds(ctx, &tsov1.BoundsRequest{}))
		},
		"PD": func(ctx context.Context) string {
			stream, err := rig.OpenPD(ctx, conn)
			if err != nil {
				return unlessUnavailable(nil, err)
			}
			stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: living}, Count: 1}) // If it fails, so does Recv.
			return unlessUnavailable(stream.Recv())
		},
	}
	if p.DataDir == "" {
		return questions
	}
	questions["the leader's outline"] = func(ctx context.Context) string {
		part := &tsov1.StatusRequest_Outline{Outline: &tsov1.Outline{Tenant: living}}
		return unlessUnavailable(operator.Status(ctx, &tsov1.StatusRequest{LeaderOnly: true, Part: part}))
	}
	questions["the leader's list"] = func(ctx context.Context) string {
		pages, err := operator.List(ctx, &tsov1.ListRequest{LeaderOnly: true})
		if err != nil {
			return unlessUnavailable(nil, err)
		}
		return unlessUnavailable(pages.Recv())
	}
	questions["the status page"] = func(ctx context.Context) string {
		code, page := fetch(ctx, "GET", fmt.Sprintf("http://%s/?tenant=%d", p.Address, living))
		if code == http.StatusOK && !strings.Contains(page, "may be behind") && !strings.Contains(page, "cannot tell yet") {
			return "it does not say that it cannot tell"
		}
		return ""
	}
	return questions
}

// operatorsQuestions returns the calls of package admin and the commands that concern tenants. Each must fail with want, and say words.
func operatorsQuestions(r *rig.Rig, want error, words string) map[string]question {
	c := assert.Must(admin.New(r.Store()))
	r.T.Cleanup(c.Close)
	judge := func(_ any, err error) string {
		if !errors.Is(err, want) || errors.Is(err, admin.ErrRefused) || errors.Is(err, admin.ErrNotFound) {
			return fmt.Sprintf("got %v; want %v", err, want)
		}
		return ""
	}
	soon := tso.Timestamp(uint64(time.Now().UnixMilli()) << 18)
	questions := map[string]question{
		"Tenant": func(ctx context.Context) string { return judge(c.Tenant(ctx, living)) },
		"Group":  func(ctx context.Context) string { return judge(c.Group(ctx, 1)) },
		"Groups": func(ctx context.Context) string { return judge(c.Groups(ctx)) },
		"Bounds": func(ctx context.Context) string { return judge(c.Bounds(ctx)) },
		"Tenants": func(ctx context.Context) string {
			for tenant, err := range c.Tenants(ctx) {
				return judge(tenant, err)
			}
			return "it lists none"
		},
		"Create": func(ctx context.Context) string {
			return judge(c.CreateTenants(ctx, admin.CreateOptions{MustBeNew: true}, living))
		},
		"Delete": func(ctx context.Context) string { return judge(c.DeleteTenants(ctx, admin.DeleteOptions{}, living)) },
		"Limit": func(ctx context.Context) string {
			return judge(nil, c.LimitTenants(ctx, admin.Limit{Requests: 1000}, living))
		},
		"Advance": func(ctx context.Context) string {
			return judge(nil, c.AdvanceTenant(ctx, admin.AdvanceOptions{}, living, soon))
		},
		"Move":  func(ctx context.Context) string { return judge(nil, c.MoveTenants(ctx, 1, living)) },
		"Merge": func(ctx context.Context) string { return judge(nil, c.MergeGroups(ctx, 1, 2)) },
	}
	for _, command := range []string{"tenant list --json", "tenant show 100", "group list", "group show 1", "top --tenant 100", "tenant delete 100 --dry-run"} {
		questions["tso "+command] = func(ctx context.Context) string {
			deadline, _ := ctx.Deadline()
			said, err := r.Run(r.T.Context(), rig.Words("%s --timeout %v", command, time.Until(deadline))...)
			if err == nil || !strings.Contains(err.Error(), words) {
				return fmt.Sprintf("it said %q, with error %v", said, err)
			}
			return ""
		}
	}
	return questions
}

// expectNoAnswers asks some processes, and then makes the operators' calls.
func expectNoAnswers(r *rig.Rig, want error, words string) {
	all := map[string]question{}
	for _, p := range r.Processes() {
		for name, ask := range questionsAt(r, p) {
			all[fmt.Sprint(name, " at ", p)] = ask
		}
	}
	expectRefusals(r.T, questionTime, all)
	limit := rig.Patience
	if want == context.DeadlineExceeded {
		limit = rig.Promise
	}
	expectRefusals(r.T, limit, operatorsQuestions(r, want, words))
}

func startEmpty(t *testing.T) *rig.Rig {
	return &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 2}), T: t}
}

func startWithLivingTenant(t *testing.T) *rig.Rig {
	r := startEmpty(t)
	r.Operate("init --groups 2 --tenants %d", living)
	return r
}

// emptyDisks restarts a cluster whose members have lost their disks.
func emptyDisks(r *rig.Rig) {
	rig.KillAll(r.Processes())
	for _, member := range r.Members() {
		r.Must(os.RemoveAll(member.DataDir))
	}
	r.Restart(r.Processes()...)
	r.Leader()
}

func TestStoreWithoutGroupsSaysNothingOfTenants(t *testing.T) {
	rig.LongTest(t)
	r := startEmpty(t)
	expectNoAnswers(r, admin.ErrNotServing, "there are no groups yet")
	c := assert.Must(admin.New(r.Store()))
	defer c.Close()
	if _, err := c.Backup(rig.Deadline(t, rig.Patience)); !errors.Is(err, admin.ErrNotServing) {
		t.Errorf("a backup ended in %v", err)
	}
	for _, command := range []string{"status", "status --json", "member list", "server list", "events", "server show --json " + r.Servers()[0].Address} {
		r.Operate("%s", command)
	}
	r.Operate("init --groups 2 --tenants 0")
	r.Prints("tenant list --json", `"tenants":[]`)
}

func TestRestoredCellSaysNothingOfTenantsUntilItKnowsThem(t *testing.T) {
	rig.LongTest(t)
	r, other := startWithLivingTenant(t), startEmpty(t)
	other.Operate("init --groups 2 --tenants 0")
	r.Operate("cell add b %s", other.StoreFlag())
	other.Operate("cell add a %s", r.StoreFlag())
	backup := r.TakeBackup()
	rig.KillAll(other.Processes())
	emptyDisks(r)
	expectNoAnswers(r, admin.ErrNotServing, "there are no groups yet")

	rig.Rejects(t, r.Cluster, fmt.Sprintf(rig.RestoreCommand, backup, "none"), "until it hears from cell b")
	expectNoAnswers(r, admin.ErrNotServing, "until it hears from cell b")
	rig.Rejects(t, r.Cluster, "tenant list --stale-ok", "until it hears from cell b")
	r.StatusSays("withholds its 100 tenants")
	r.TakeBackup()

	other.Restart(other.Processes()...)
	r.Get(living)
	r.Operate("tenant show %d", living)
	r.Operate("bounds")
}

func TestHaltedStoreSaysNothingOfTenants(t *testing.T) {
	rig.LongTest(t)
	r := startEmpty(t)
	r.Operate("init --groups 2 --tenants 2")
	rig.KillAll(r.Members())
	var oldLogs []string
	for _, member := range r.Members() {
		oldLogs = append(oldLogs, rig.ReadFile(t, rig.LogOf(member)))
	}
	r.Restart(r.Members()...)
	r.Operate("tenant create %d", living)
	r.Get(living)
	r.AwaitMemories()
	rig.KillAll(r.Processes())
	for i, member := range r.Members() {
		r.Must(os.WriteFile(rig.LogOf(member), []byte(oldLogs[i]), 0o600))
	}
	for _, p := range r.Processes() {
		r.Must(p.Start())
	}
	r.AwaitHalt()
	expectNoAnswers(r, context.DeadlineExceeded, "the store has no leader")
}

func TestNewcomerDoesNotSpeakForTheStore(t *testing.T) {
	rig.LongTest(t)
	r := startWithLivingTenant(t)
	newcomer := r.StartMember()
	r.Must(newcomer.Start())
	var own struct{ Problems []string }
	rig.Eventually(t, "the newcomer knows that it is no member", func() bool {
		said, _ := tsov1.NewAdminClient(r.DialGRPC(newcomer)).Status(rig.Deadline(t, rig.Patience), &tsov1.StatusRequest{})
		return json.Unmarshal([]byte(said.GetJson()), &own) == nil && strings.Contains(fmt.Sprint(own.Problems), "not one of the store's members")
	})
	if len(own.Problems) != 1 {
		t.Errorf("the newcomer reports %q", own.Problems)
	}
	expectRefusals(t, questionTime, questionsAt(r, newcomer))

	for _, store := range [][]string{append(slices.Clone(r.Store()), newcomer.Address), {newcomer.Address}} {
		said := r.Operate("status --store %s", strings.Join(store, ","))
		if strings.Contains(said, "restore") || strings.Contains(said, "has no leader") {
			t.Errorf("with --store %v, the status is\n%s", store, said)
		}
	}
}

func TestCallGivesUpInABlackoutThoughAMemberHasAnsweredIt(t *testing.T) {
	r := startEmpty(t)
	rig.KillAll(r.Members()[1:])
	c := assert.Must(admin.New(r.Store()))
	defer c.Close()
	defer time.AfterFunc(time.Second, r.Members()[0].Kill).Stop()
	if err := c.PauseBalancer(rig.Deadline(t, rig.Patience)); !errors.Is(err, admin.ErrUnreachable) {
		t.Errorf("got %v; want %v", err, admin.ErrUnreachable)
	}
}

func TestCreateAboveZeroSaysThatItProtectsNothing(t *testing.T) {
	r := startWithLivingTenant(t)
	for command, warns := range map[string]bool{"tenant create 500 --above 0": true, "tenant create 501": false} {
		said, err := exec.Command(rig.Binary, rig.Words("%s --store %s", command, r.StoreFlag())...).CombinedOutput()
		if err != nil || strings.Contains(string(said), "protects nothing") != warns {
			t.Errorf("tso %s said %q, with error %v", command, said, err)
		}
	}
}
