package pdclient

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/oracle/oracles"
	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// fleeting is a context that ends just as it is consulted for the nth time, so that a test meets every moment of a call.
type fleeting struct {
	context.Context
	end   context.CancelFunc
	looks atomic.Int64
}

func endAtLook(n int) *fleeting {
	f := new(fleeting)
	f.Context, f.end = context.WithCancel(context.Background())
	f.looks.Store(int64(n))
	return f
}

func (f *fleeting) Done() <-chan struct{} {
	if f.looks.Add(-1) == 0 {
		f.end()
	}
	return f.Context.Done()
}

// askBesideEndingContexts follows each call that gives up with one that does not. Both must fail or get a new timestamp.
func askBesideEndingContexts(t *testing.T, get func(context.Context) (uint64, error)) {
	const callers, rounds, moments = 16, 300, 4
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			var last uint64
			for round := 0; round < rounds && !t.Failed(); round++ {
				for _, ctx := range []context.Context{endAtLook(1 + round%moments), context.Background()} {
					switch got, err := get(ctx); {
					case err == nil && got <= last:
						t.Errorf("a call got %d after %d, and no error", got, last)
					case err == nil:
						last = got
					}
				}
			}
			if last == 0 && !t.Failed() {
				t.Error("a caller was never served")
			}
		})
	}
	all.Wait()
}

func composed(physical, logical int64, err error) (uint64, error) {
	return oracle.ComposeTS(physical, logical), err
}

func TestAContextThatEndsGivesNobodyAWrongTimestamp(t *testing.T) {
	r := startIdle(t, cluster.Config{})
	client := r.dial(1)
	node, err := oracles.NewPdOracle(client, &oracles.PDOracleOptions{UpdateInterval: 2 * time.Second})
	r.must(err)
	defer node.Close()
	for name, get := range map[string]func(context.Context) (uint64, error){
		"GetTS":           func(ctx context.Context) (uint64, error) { return composed(client.GetTS(ctx)) },
		"GetTSAsync":      func(ctx context.Context) (uint64, error) { return composed(client.GetTSAsync(ctx).Wait()) },
		"GetLocalTS":      func(ctx context.Context) (uint64, error) { return composed(client.GetLocalTS(ctx, "")) },
		"GetLocalTSAsync": func(ctx context.Context) (uint64, error) { return composed(client.GetLocalTSAsync(ctx, "").Wait()) },
		"client-go":       func(ctx context.Context) (uint64, error) { return node.GetTimestamp(ctx, &oracle.Option{}) },
		"client-go async": func(ctx context.Context) (uint64, error) {
			return node.GetTimestampAsync(ctx, &oracle.Option{}).Wait()
		},
	} {
		t.Run(name, func(t *testing.T) { askBesideEndingContexts(t, get) })
	}
}

// The bare client can return timestamp 0, or an old one, once a call's context has ended. It also races with itself then, so this
// test lets no context end.
func TestBareClientIsRefusedUnlessAnOperatorAdmitsIt(t *testing.T) {
	for _, flags := range [][]string{nil, {"--admit-unwrapped-pd"}} {
		r := startIdle(t, cluster.Config{MemberFlags: flags, ServerFlags: flags})
		agent, err := r.AddAgent(r.within(patience), flags...)
		r.must(err)
		for _, addresses := range [][]string{r.Store(), {agent.Address}} {
			bare, err := pd.NewClientWithKeyspace(r.within(time.Hour), 1, addresses, pd.SecurityOption{})
			r.must(err)
			_, _, err = bare.GetTS(r.within(time.Hour))
			if refused := err != nil && strings.Contains(err.Error(), "safepd.Announce"); flags == nil && !refused || flags != nil && err != nil {
				t.Errorf("at %v with the flags %v, the bare client got %v", addresses, flags, err)
			}
			bare.Close()
		}
	}
}
