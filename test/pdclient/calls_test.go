package pdclient

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/tso"
	"github.com/tikv/pd/client/opt"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// answerable are the client's calls to which the oracle has a true answer. The last two find nothing, and nothing can be put.
var answerable = []string{"GetTS", "GetTSAsync", "GetLocalTS", "GetLocalTSAsync", "GetMinTS", "GetAllMembers", "Get", "LoadResourceGroups"}

// The client takes some errors for a sign of an old PD, and makes up an answer. It did so for GetMinTS,
// with its own tenant's next value. This tries every call, so it covers those that a new version adds.
func TestEveryCallThatTheOracleCannotAnswerFails(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	r.failsAllBut(t, r.dial(1), answerable...)
}

func TestMinimumIsBelowEveryKeyspacesNextTimestamp(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	if _, err := r.PushAhead(r.within(promise), 1); err != nil {
		t.Fatal(err)
	}
	asked := time.Now()
	least, leastLogical, minErr := r.dial(1).GetMinTS(r.within(promise))
	next, nextLogical, nextErr := r.dial(2).GetTS(r.within(promise))
	if minErr != nil || nextErr != nil || least<<18+leastLogical >= next<<18+nextLogical || asked.UnixMilli()-least > 7500 {
		t.Errorf("the minimum is %d.%d (%v), and another keyspace then gets %d.%d (%v)", least, leastLogical, minErr, next, nextLogical, nextErr)
	}
}

// failsAllBut makes every call of a client, and demands a prompt error from all that are not named.
func (r *rig) failsAllBut(t *testing.T, client pd.Client, names ...string) {
	t.Helper()
	for method := range reflect.TypeFor[pd.RPCClient]().Methods() {
		ctx := r.within(promise)
		results := reflect.ValueOf(client).MethodByName(method.Name).Call(emptyArguments(ctx, method.Type))
		switch {
		case slices.Contains(names, method.Name):
		case !failed(results):
			t.Errorf("%s succeeded, and returned %v", method.Name, results[0])
		case ctx.Err() != nil:
			t.Errorf("%s failed only when its context ended", method.Name)
		}
	}
}

func emptyArguments(ctx context.Context, call reflect.Type) []reflect.Value {
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	for i := 1; i < call.NumIn(); i++ {
		switch parameter := call.In(i); {
		case call.IsVariadic() && i == call.NumIn()-1:
		case parameter.Kind() == reflect.Pointer:
			arguments = append(arguments, reflect.New(parameter.Elem()))
		default:
			arguments = append(arguments, reflect.Zero(parameter))
		}
	}
	return arguments
}

// failed reports whether a call returned an error, a future that ends in an error, or a watch that ends without an event.
func failed(results []reflect.Value) bool {
	if _, isError := results[len(results)-1].Interface().(error); isError {
		return true
	}
	if future, isFuture := results[0].Interface().(tso.TSFuture); isFuture {
		_, _, err := future.Wait()
		return err != nil
	}
	if results[0].Kind() != reflect.Chan {
		return false
	}
	_, gotEvent := results[0].Recv()
	return !gotEvent
}

func TestOnlyATenantThatExistsIsLoadedAsAKeyspace(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	client := r.dial(1)
	for tenant, exists := range map[int]bool{0: false, tenants: true, tenants + 1: false} {
		if keyspace, err := client.LoadKeyspace(r.within(promise), strconv.Itoa(tenant)); (err == nil) != exists {
			t.Errorf("LoadKeyspace(%d) = %v, %v", tenant, keyspace, err)
		}
	}
}

// The clients have default options, under which a constructor retries any error for 100 s.
func TestAClientWithoutATenantIsToldWhyAtOnce(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	r.run("tenant create %d", math.MaxUint32) // A client without a keyspace sends this ID.
	byID := func(id uint32) constructor {
		return func(ctx context.Context) (pd.Client, error) {
			return pd.NewClientWithKeyspace(ctx, id, r.Store(), pd.SecurityOption{}, safepd.Announce())
		}
	}
	withNone := func(ctx context.Context) (pd.Client, error) {
		return pd.NewClientWithContext(ctx, r.Store(), pd.SecurityOption{}, safepd.Announce())
	}
	for name, c := range map[string]struct {
		construct constructor
		reason    string
	}{
		"no keyspace":   {withNone, "needs a keyspace"},
		"keyspace 0":    {byID(0), "needs a keyspace"},
		"an unknown ID": {byID(99), "there is no tenant 99"},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := r.within(promise)
			client, err := c.construct(ctx)
			if err != nil || ctx.Err() != nil {
				t.Fatalf("the constructor returned %v, and its context %v", err, ctx.Err())
			}
			client = safepd.Wrap(ctx, client)
			defer client.Close()
			for call := range 3 {
				if _, _, err := client.GetTS(ctx); err == nil || !strings.Contains(err.Error(), c.reason) {
					t.Fatalf("GetTS %d returned %v; want an error that says %q", call, err, c.reason)
				}
			}
			if keyspace, err := client.LoadKeyspace(ctx, "billing"); err == nil {
				t.Errorf("LoadKeyspace found %v", keyspace)
			}
			r.failsAllBut(t, client, "GetMinTS", "GetAllMembers", "Get", "LoadResourceGroups")
		})
	}
}

// A client asks for a name in its constructor, which has the two tries that docs/api.md gives it.
func TestAClientWithAnUnknownNameIsToldWhyAtOnce(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	r.run("tenant create %d", math.MaxUint32) // A client without a keyspace sends this ID.
	for name, reason := range map[string]string{
		"": "needs a keyspace", "billing": "needs a keyspace", "4294967297": "needs a keyspace", "99": "there is no tenant 99",
	} {
		ctx := r.within(promise)
		_, err := pd.NewClientWithAPIContext(ctx, pd.NewAPIContextV2(name), r.Store(), pd.SecurityOption{}, safepd.Announce(), opt.WithMaxErrorRetry(2))
		if err == nil || !strings.Contains(err.Error(), reason) || ctx.Err() != nil {
			t.Errorf("for %q the constructor returned %v, and its context %v; want an error that says %q", name, err, ctx.Err(), reason)
		}
	}
}

type constructor func(context.Context) (pd.Client, error)

func TestAClientMadeBeforeItsTenantIsServedOnceTheTenantExists(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	const tenant = tenants + 1
	client := r.dial(tenant)
	if r.ask(r.within(promise), client, 0, tenant) == nil {
		t.Fatal("a tenant that does not exist got a timestamp")
	}
	r.run("tenant create %d", tenant)
	for ctx := r.within(promise); r.ask(ctx, client, 0, tenant) != nil; time.Sleep(callPause) {
		if ctx.Err() != nil {
			t.Fatalf("the tenant was not served within %v", promise)
		}
	}
}

func TestTheCallsThatDescribeTheClusterAreTrue(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	client := r.dial(1)
	members, err := client.GetAllMembers(r.within(promise))
	r.must(err)
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	if !slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(r.Store()))) {
		t.Errorf("the members are %v; want %v", names, r.Store())
	}
	if leader := client.GetLeaderURL(); !slices.Contains(r.Store(), strings.TrimPrefix(leader, "http://")) {
		t.Errorf("the leader's URL is %s, which is no member's", leader)
	}
	if id := fmt.Sprintf("%016x", client.GetClusterID(r.within(promise))); !strings.Contains(r.run("status --json"), id) {
		t.Errorf("the cluster's ID is not %s", id)
	}
}
