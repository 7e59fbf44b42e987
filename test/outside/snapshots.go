package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file makes the calls for snapshots, by the Go client and by each protocol of an agent. judge_snapshots.go judges them.

type method string

const nextAbove, recent, validate method = "next_above", "recent", "validate"

// success is the outcome of a call that gets what it asked for.
func (m method) success() outcome {
	return map[method]outcome{nextAbove: issued, recent: stale, validate: safe}[m]
}

// snapshotTimeout is the deadline of every attempt. It is what an agent gives NextAbove by HTTP.
const snapshotTimeout = 10 * time.Second

// A snapshotAsker makes one attempt at a call, which it does not change.
type snapshotAsker func(ctx context.Context, c *call) answer

func (l *load) snapshotSources(ctx context.Context) (sources []source) {
	known := &knownTimes{highest: map[uint64]uint64{}, lead: map[uint64]time.Duration{}}
	for _, by := range []struct {
		kind string
		ask  snapshotAsker
	}{
		{"go-snapshots", snapshotsByGo(l.dial(ctx))},
		{"agent-snapshots-frames", l.framer(l.Agents[0]).snapshots},
		{"agent-snapshots-http", snapshotsByHTTP(l.Agents[0])},
		{"agent-snapshots-grpc", snapshotsByGRPC(l.Agents[1])},
	} {
		sources = append(sources, source{by.kind, 25, []caller{l.snapshotCaller(by.ask, known)}, nil})
	}
	return sources
}

func (l *load) snapshotCaller(ask snapshotAsker, known *knownTimes) caller {
	var waiting atomic.Int64
	return func(ctx context.Context, c *call) {
		known.choose(c)
		l.retry(ctx, c, &waiting, func() answer {
			ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
			defer cancel()
			return ask(ctx, c)
		})
		known.learn(c)
		if c.Outcome == stale { // It was issued to nobody for this call.
			c.Value, c.First = c.First, 0
		}
	}
}

// knownTimes is what a machine's calls for snapshots have shown of each tenant's time.
type knownTimes struct {
	mu      sync.Mutex
	highest map[uint64]uint64
	lead    map[uint64]time.Duration // The greatest over real time, so an outage does not lessen it.
}

func (k *knownTimes) learn(c *call) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if c.First > k.highest[c.Tenant] {
		k.highest[c.Tenant], k.lead[c.Tenant] = c.First, max(k.lead[c.Tenant], time.Until(timeOf(c.First)))
	}
}

// choose gives a call its method and its argument. Most arguments are close to where the right answer changes.
func (k *knownTimes) choose(c *call) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c.Count, c.Method = 1, []method{nextAbove, recent, validate}[rand.N(3)]
	due := time.Now().Add(k.lead[c.Tenant])
	switch share := rand.Float64(); {
	case c.Method == recent:
		c.MaxAge = []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second}[rand.N(4)]
	case share < 0.4 && k.highest[c.Tenant] != 0:
		c.Value = k.highest[c.Tenant] + rand.Uint64N(3)
	case share < 0.9:
		c.Value = timestampAt(due.Add(rand.N(500*time.Millisecond) - 50*time.Millisecond))
		if c.Method == nextAbove {
			c.Kind = waitsForValue + c.Kind
		}
	default:
		c.Value = timestampAt(due.Add(12 * time.Hour))
	}
}

func snapshotsByGo(client *tso.Client) snapshotAsker {
	return func(ctx context.Context, c *call) answer {
		tenant, value, a := tso.TenantID(c.Tenant), tso.Timestamp(c.Value), answer{outcome: c.Method.success()}
		switch c.Method {
		case nextAbove:
			got, err := client.NextAbove(ctx, tenant, value)
			a.first, a.err = uint64(got), err
		case recent:
			got, err := client.Recent(ctx, tenant, c.MaxAge)
			a.first, a.err = uint64(got), err
		case validate:
			isSafe, err := client.Validate(ctx, tenant, value)
			a = validation(isSafe)
			a.err = err
		}
		switch {
		case a.err == nil:
		case c.Method == nextAbove && errors.Is(a.err, tso.ErrAhead):
			a.outcome = ahead
		case errors.Is(a.err, context.DeadlineExceeded):
			a.outcome = silent
		default:
			a.outcome = goFailure(ctx, a.err)
		}
		return a
	}
}

func validation(isSafe bool) answer {
	return answer{outcome: map[bool]outcome{true: safe, false: ahead}[isSafe]}
}

// snapshots is a snapshotAsker.
func (f *framer) snapshots(ctx context.Context, c *call) answer {
	request := frame{map[method]byte{nextAbove: nextAboveFrame, recent: recentFrame, validate: validateFrame}[c.Method]}
	little.PutUint32(request[4:], uint32(snapshotTimeout.Milliseconds()))
	little.PutUint64(request[16:], c.Tenant)
	little.PutUint64(request[24:], c.Value+uint64(c.MaxAge.Milliseconds())) // One of them is zero.
	got, err := f.exchange(ctx, request)
	if err != nil {
		return broken(ctx, err)
	}
	a := got.answerTo(request)
	if a.outcome == issued {
		a.outcome = c.Method.success()
	}
	return a
}

func snapshotsByHTTP(agent string) snapshotAsker {
	client, scheme := httpClient(nil, snapshotTimeout)
	return func(ctx context.Context, c *call) answer {
		path := map[method]string{
			nextAbove: fmt.Sprint("timestamps?above=", c.Value), recent: fmt.Sprint("recent?max_age=", c.MaxAge), validate: fmt.Sprint("validate?value=", c.Value),
		}[c.Method]
		response, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s%s/v1/tenants/%d/%s", scheme, agent, c.Tenant, path), nil)))
		if err != nil {
			return broken(ctx, err)
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return broken(ctx, err)
		}
		var got struct {
			First, Stale uint64 `json:",string"`
			Safe         bool
		}
		a := answer{outcome: illegal, err: fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(body)))}
		switch code, read := response.StatusCode, json.Unmarshal(body, &got) == nil; {
		case code == 200 && read && c.Method == validate:
			a = validation(got.Safe)
		case code == 200 && read:
			a.outcome, a.first = c.Method.success(), map[method]uint64{nextAbove: got.First, recent: got.Stale}[c.Method]
		case code == 400 && c.Method == nextAbove:
			a.outcome = ahead
		default:
			a.outcome = httpFailure(code)
		}
		return a
	}
}

func snapshotsByGRPC(agent string) snapshotAsker {
	client := tsov1.NewSnapshotsClient(dialGRPC(agent, nil))
	return func(ctx context.Context, c *call) answer {
		a := answer{outcome: c.Method.success()}
		switch c.Method {
		case nextAbove:
			got, err := client.NextAbove(ctx, &tsov1.NextAboveRequest{Tenant: c.Tenant, Value: c.Value})
			a.first, a.err = got.GetTimestamp(), err
		case recent:
			got, err := client.Recent(ctx, &tsov1.RecentRequest{Tenant: c.Tenant, MaxAgeMs: uint64(c.MaxAge.Milliseconds())})
			a.first, a.err = got.GetStale(), err
		case validate:
			got, err := client.Validate(ctx, &tsov1.ValidateRequest{Tenant: c.Tenant, Value: c.Value})
			a = validation(got.GetSafe())
			a.err = err
		}
		switch {
		case a.err == nil:
		case c.Method == nextAbove && status.Code(a.err) == codes.OutOfRange:
			a.outcome = ahead
		default:
			a = grpcFailure(ctx, a.err)
		}
		return a
	}
}
