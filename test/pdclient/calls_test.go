package pdclient

import (
	"context"
	"reflect"
	"slices"
	"strconv"
	"testing"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// answerable are the client's calls to which the oracle has a true answer. The last two find nothing, and nothing can be put.
var answerable = []string{"GetTS", "GetTSAsync", "GetLocalTS", "GetLocalTSAsync", "GetAllMembers", "Get", "LoadResourceGroups"}

// The client takes some errors for a sign of an old PD, and makes up an answer. It did so for GetMinTS,
// with its own tenant's next value. This tries every call, so it covers those that a new version adds.
func TestEveryCallThatTheOracleCannotAnswerFails(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	client := r.dial(1)
	for method := range reflect.TypeFor[pd.RPCClient]().Methods() {
		ctx := r.within(promise)
		results := reflect.ValueOf(client).MethodByName(method.Name).Call(emptyArguments(ctx, method.Type))
		switch {
		case slices.Contains(answerable, method.Name):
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

// failed reports whether a call returned an error, or a watch that ends without an event.
func failed(results []reflect.Value) bool {
	if _, isError := results[len(results)-1].Interface().(error); isError {
		return true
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
