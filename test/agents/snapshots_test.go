package agents

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/frame"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// snapshotCall makes the call that s describes by one protocol, and fills in the answer. Its errors are the Go client's, or errRetry.
type snapshotCall func(ctx context.Context, s *history.Snapshot) error

var errRetry = errors.New("a retryable refusal")

func byGo(c *tso.Client) snapshotCall {
	return func(ctx context.Context, s *history.Snapshot) (err error) {
		var got tso.Timestamp
		var stale tso.StaleTimestamp
		switch tenant := tso.TenantID(s.Tenant); s.Method {
		case history.NextAbove:
			got, err = c.NextAbove(ctx, tenant, tso.Timestamp(s.Value))
		case history.Recent:
			stale, err = c.Recent(ctx, tenant, s.MaxAge)
		default:
			s.Safe, err = c.Validate(ctx, tenant, tso.Timestamp(s.Value))
		}
		s.Got = max(uint64(got), uint64(stale))
		return err
	}
}

func post(ctx context.Context, p *cluster.Process, path string) (code int, body string) {
	response, err := http.DefaultClient.Do(assert.Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.Address+"/v1/tenants/"+path, nil)))
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func byHTTP(agent *cluster.Process) snapshotCall {
	return func(ctx context.Context, s *history.Snapshot) error {
		code, body := post(ctx, agent, fmt.Sprint(s.Tenant, map[history.Method]string{
			history.NextAbove: fmt.Sprint("/timestamps?above=", s.Value),
			history.Recent:    fmt.Sprintf("/recent?max_age=%dms", s.MaxAge.Milliseconds()),
			history.Validate:  fmt.Sprint("/validate?value=", s.Value),
		}[s.Method]))
		switch {
		case code == http.StatusServiceUnavailable:
			return errRetry
		case code == http.StatusNotFound:
			return tso.ErrUnknownTenant
		case code == http.StatusBadRequest && strings.Contains(body, "ahead of the tenant"):
			return tso.ErrAhead
		case code != http.StatusOK:
			return errors.New(body)
		}
		var answer struct {
			First, Stale uint64 `json:",string"`
			Safe         bool
		}
		err := json.Unmarshal([]byte(body), &answer)
		s.Got, s.Safe = map[history.Method]uint64{history.NextAbove: answer.First, history.Recent: answer.Stale}[s.Method], answer.Safe
		return err
	}
}

func byGRPC(t *testing.T, p *cluster.Process) snapshotCall {
	conn := assert.Must(grpc.NewClient(p.Address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { conn.Close() })
	oracle := tsov1.NewSnapshotsClient(conn)
	call := func(ctx context.Context, s *history.Snapshot) error {
		switch s.Method {
		case history.NextAbove:
			answer, err := oracle.NextAbove(ctx, &tsov1.NextAboveRequest{Tenant: s.Tenant, Value: s.Value})
			s.Got = answer.GetTimestamp()
			return err
		case history.Recent:
			answer, err := oracle.Recent(ctx, &tsov1.RecentRequest{Tenant: s.Tenant, MaxAgeMs: uint64(s.MaxAge.Milliseconds())})
			s.Got = answer.GetStale()
			return err
		}
		answer, err := oracle.Validate(ctx, &tsov1.ValidateRequest{Tenant: s.Tenant, Value: s.Value})
		s.Safe = answer.GetSafe()
		return err
	}
	return func(ctx context.Context, s *history.Snapshot) error {
		err := call(ctx, s)
		if same, found := map[codes.Code]error{codes.Unavailable: errRetry, codes.NotFound: tso.ErrUnknownTenant, codes.OutOfRange: tso.ErrAhead}[status.Code(err)]; found {
			return same
		}
		return err
	}
}

func byFrames(c *framed) snapshotCall {
	return func(_ context.Context, s *history.Snapshot) error {
		c.lastID++
		kind := map[history.Method]frame.Kind{history.NextAbove: frame.NextAbove, history.Recent: frame.Recent, history.Validate: frame.Validate}[s.Method]
		call := frame.Call{Kind: kind, ID: c.lastID, Tenant: ids.TenantID(s.Tenant), Argument: s.Value + uint64(s.MaxAge.Milliseconds())}
		call.TimeoutMillis = uint32(2 * rig.Promise.Milliseconds())
		assert.Must(c.Write(call.Append(nil)))
		a := frame.ParseAnswer(c.next())
		s.Got, s.Safe = uint64(a.First), kind == frame.Validate && a.Status == frame.OK
		switch {
		case a.ID != call.ID || a.Kind != kind:
			return fmt.Errorf("%+v got %+v", call, a)
		case a.Status == frame.OK, a.Status == frame.Ahead && kind == frame.Validate:
			return nil
		case a.Status == frame.Ahead:
			return tso.ErrAhead
		case a.Status == frame.UnknownTenant:
			return tso.ErrUnknownTenant
		}
		return a.Status
	}
}

// everyProtocol returns a way to connect by each protocol but PD's, which has no such calls. Each has a client or an agent of
// its own, so that none has another's timestamps.
func everyProtocol(r *rig.Rig) map[string]func() snapshotCall {
	client := assert.Must(tso.Dial(r.T.Context(), r.Store()))
	r.T.Cleanup(func() { client.Close() })
	forHTTP, forGRPC, forFrames := r.RunAgent(), r.RunAgent(), r.RunAgent()
	return map[string]func() snapshotCall{
		"Go":     func() snapshotCall { return byGo(client) },
		"HTTP":   func() snapshotCall { return byHTTP(forHTTP) },
		"gRPC":   func() snapshotCall { return byGRPC(r.T, forGRPC) },
		"frames": func() snapshotCall { return byFrames(openFrames(r, forFrames)) },
	}
}

// randomSnapshot returns a call about a timestamp that tenant 1 has received, or about one a little later.
func randomSnapshot(method history.Method, seen uint64) history.Snapshot {
	if method == history.Recent {
		return history.Snapshot{Method: method, Tenant: 1, MaxAge: []time.Duration{0, 20 * time.Millisecond, 200 * time.Millisecond}[rand.IntN(3)]}
	}
	return history.Snapshot{Method: method, Tenant: 1, Value: seen + []uint64{0, 1, 3, uint64(20 * stamp.Millisecond)}[rand.IntN(4)]}
}

var methods = []history.Method{history.NextAbove, history.Recent, history.Validate}

// snapshotCaller calls one method by one protocol.
type snapshotCaller struct {
	method  history.Method
	call    snapshotCall
	answers []history.Snapshot
	rounds  atomic.Int64
}

// round first takes a plain timestamp from another client. The answers are judged against those.
func (c *snapshotCaller) round(r *rig.Rig) error {
	ctx, cancel := context.WithTimeout(context.Background(), rig.Patience)
	defer cancel()
	sent := bench.Now()
	seen, err := r.Library.Next(ctx, 1)
	if err != nil {
		return err
	}
	r.Record(history.Call{Client: rig.LibraryClient, Tenant: 1, Sent: sent, First: uint64(seen), Count: 1})
	s := randomSnapshot(c.method, uint64(seen))
	for ctx.Err() == nil {
		s.Sent = bench.Now()
		err = c.call(ctx, &s)
		s.Received = bench.Now()
		switch ranOut := errors.Is(err, tso.ErrAhead) && s.Received-s.Sent > frame.DefaultTimeout-time.Second; {
		case err == nil:
			c.answers = append(c.answers, s)
			c.rounds.Add(1)
			return nil
		case err != errRetry && !ranOut:
			return fmt.Errorf("%v: %w", s, err)
		}
	}
	return fmt.Errorf("%v: %w", s, err)
}

func TestCallsForSnapshotsKeepTheirPromisesThroughFaults(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true}) // Disturb puts the tenant ahead.
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	callers := map[string]*snapshotCaller{}
	for protocol, connect := range everyProtocol(r) {
		for _, method := range methods {
			name, c := fmt.Sprint(method, " by ", protocol), &snapshotCaller{method: method, call: connect()}
			callers[name] = c
			calling.Go(func() {
				for ; ctx.Err() == nil && !t.Failed(); time.Sleep(10 * time.Millisecond) {
					if err := c.round(r); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				}
			})
		}
	}
	r.Must(r.Disturb(rig.Deadline(t, 4*rig.Patience), func(after string) {
		for name, c := range callers {
			enough := c.rounds.Load() + 2 // The first may have been answered already.
			rig.Eventually(t, name+" is served after "+after, func() bool { return t.Failed() || c.rounds.Load() >= enough })
		}
	}))
	stop()
	calling.Wait()
	var all []history.Snapshot
	for _, c := range callers {
		all = append(all, c.answers...)
	}
	t.Log(len(all), "calls for snapshots")
	r.Must(history.CheckSnapshots(r.Calls, all))
}

func TestValueOutOfReachAdvancesNothingAndADeletedTenantIsUnknown(t *testing.T) {
	r := rig.Start(t, rig.Shape{Ahead: true, Idle: true})
	protocols, ctx := everyProtocol(r), rig.Deadline(t, rig.Patience)
	distant := r.Get(1) + uint64(stamp.Span(10*time.Minute))
	r.Operate("tenant delete 2")
	r.Tenants = []uint64{1}
	for protocol, connect := range protocols {
		call := connect()
		for _, value := range []uint64{distant, math.MaxUint64} {
			above, valid := history.Snapshot{Method: history.NextAbove, Tenant: 1, Value: value}, history.Snapshot{Method: history.Validate, Tenant: 1, Value: value}
			if err := call(ctx, &above); !errors.Is(err, tso.ErrAhead) || above.Got != 0 {
				t.Errorf("by %s: %v, %v", protocol, above, err)
			}
			if err := call(ctx, &valid); err != nil || valid.Safe {
				t.Errorf("by %s: %v, %v", protocol, valid, err)
			}
		}
		for _, method := range methods {
			if err := call(ctx, &history.Snapshot{Method: method, Tenant: 2}); !errors.Is(err, tso.ErrUnknownTenant) {
				t.Errorf("by %s, %s for a deleted tenant: %v", protocol, method, err)
			}
		}
	}
	if got := r.Get(1); got >= distant {
		t.Errorf("the tenant has been advanced to %d", got)
	}
}

func TestHTTPTakesARangeAboveAValueAndSaysWhatIsWrongWithARequest(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	rig.Eventually(t, "the new group's time runs", func() bool { return stamp.Timestamp(r.Get(1)).Time().Before(time.Now()) })
	agent, ctx := r.RunAgent(), rig.Deadline(t, rig.Patience)
	value, sent := r.Get(1)+uint64(stamp.Span(500*time.Millisecond)), bench.Now()
	a := rig.PostOnce(ctx, fmt.Sprint(rig.TimestampsURL(agent.Address, 1), "?count=60000&above=", value))
	r.RecordHTTP(1, sent, a)
	if a.First <= value || a.Count != 60000 {
		t.Errorf("above %d, got %+v", value, a)
	}
	if _, body := post(ctx, agent, "1/recent?max_age=1h"); !strings.Contains(body, fmt.Sprintf(`"stale":"%d"`, a.First+60000-1)) {
		t.Errorf("after 60000 values from %d, got %s", a.First, body)
	}

	for path, mention := range map[string]string{
		"1/timestamps?above=": "above must be", "1/timestamps?above=4.716e17": "above must be", "1/timestamps?above=1&above=2": "repeated",
		"1/timestamps?above=1&count=0": "count", "1/timestamps?above=1&count=65537": "count", "0/timestamps?above=1": "tenant",
		"1/recent": "max_age", "1/recent?max_age=5": "unit", "1/recent?max_age=-1s": "max_age", "1/recent?max_age=1s&count=2": "count",
		"1/validate": "value must be", "1/validate?value=-1": "value must be", "x/validate?value=1": "tenant",
	} {
		if code, body := post(ctx, agent, path); code != http.StatusBadRequest || !strings.Contains(body, mention) {
			t.Errorf("%s = %d %s; want 400, and a mention of %q", path, code, body, mention)
		}
	}
	for _, path := range []string{"1/timestamps?above=1", "1/recent?max_age=1h", "1/validate?value=1"} {
		if code, body := post(ctx, agent, path+"&cluster=00000000000000c1"); code != http.StatusServiceUnavailable || !strings.Contains(body, "another cluster") {
			t.Errorf("%s of another cluster = %d %s", path, code, body)
		}
		for _, p := range r.Processes() {
			if code, body := post(ctx, p, path); code != http.StatusBadRequest || !strings.Contains(body, "tso agent") {
				t.Errorf("%s at %v = %d %s; want 400, and to be sent to an agent", path, p, code, body)
			}
		}
	}
	for _, method := range methods {
		if err := byGRPC(t, r.Primary(1))(ctx, &history.Snapshot{Method: method, Tenant: 1}); status.Code(err) != codes.Unimplemented {
			t.Errorf("%s by gRPC at a server: %v", method, err)
		}
	}
}
