package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/clients/safepd"
	"github.com/pingcap/log"
	pd "github.com/tikv/pd/client"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc/metadata"
)

// sources returns a client machine's callers. The judge tells them apart by their kinds: see waitPromise.
func (l *load) sources(ctx context.Context) []source {
	l.logTiKV()
	secure := clientTLS(l.Certificates)
	several := func(n int, build func(i int) caller) (callers []caller) {
		for i := range n {
			callers = append(callers, build(i))
		}
		return callers
	}
	byCaller := func(caller int) uint64 { return uint64(caller + 1) }
	sources := []source{
		{"go", 720, several(l.GoClients, func(int) caller { return l.goClient(ctx) }), nil},
		{"go-streams", 20, several(2, func(int) caller { return l.goClient(ctx, tso.WithStreamsOnly()) }), nil},
		{"pd", 36, several(pdTenants, func(i int) caller { return l.pdClient(ctx, byCaller(i), l.Store, l.Certificates) }), byCaller},
	}
	for _, p := range protocols {
		for _, timeout := range []time.Duration{time.Second, 3 * time.Second} {
			callers := several(6, func(int) caller { return l.searcher(l.naming(p.dial(secure, timeout)), timeout, l.AllMembers) })
			sources = append(sources, source{fmt.Sprintf("%s-%v", p.name, timeout), 6, callers, nil})
		}
		ask := l.naming(p.dial(secure, probeTimeout))
		probes := several(len(l.Servers), func(i int) caller { return probe(ask, l.Servers[i]) })
		sources = append(sources, source{"probe-" + p.name, 12, probes, func(int) uint64 { return 1 + l.random.Uint64N(probed) }})
	}
	for _, p := range protocols {
		callers := several(len(l.Agents), func(i int) caller {
			return l.searcher(p.dial(nil, agentTimeout), agentTimeout, l.Agents[i:][:1])
		})
		sources = append(sources, source{"agent-" + p.name, 20, callers, nil})
	}
	for _, agent := range l.Agents[:2] {
		callers := several(probed, func(i int) caller { return l.pdClient(ctx, byCaller(i), []string{agent}, "") })
		sources = append(sources, source{"agent-pd", 10, callers, byCaller})
	}
	return those(sources, func(s source) bool { return !l.OnlyUDP || usesGoClient(s.kind) && s.kind != "go-streams" })
}

// furtherSources have draws of their own, so that a seed gives the same calls of the others with any of these.
func (l *load) furtherSources(ctx context.Context) []source {
	client := l.dial(ctx)
	sources := []source{{byAsync, 20, []caller{reserving(func(ctx context.Context, tenant tso.TenantID, count int) (tso.Timestamp, error) {
		dropped, cancel := context.WithCancel(ctx)
		client.NextAsync(dropped, tenant)
		pending := client.ReserveAsync(ctx, tenant, count)
		cancel()
		<-pending.Done()
		return pending.Wait()
	})}, nil}}
	if !l.OlderAgents {
		sources = append(sources, source{byFrames, 20, each(l.Agents, func(agent string) caller {
			return l.searcher(l.framer(agent).reserve, agentTimeout, []string{agent})
		}), nil})
	}
	if !l.OnlyUDP {
		sources = append(sources, l.boundsSources(ctx)...)
	}
	switch l.Extra {
	case largeRanges:
		ask := l.goClient(ctx)
		large := func(ctx context.Context, c *call) { c.Count = 1 << 16; ask(ctx, c) }
		sources = append(sources, source{"go-large", 60, slices.Repeat([]caller{large}, probed), func(i int) uint64 { return uint64(1 + i) }})
	case localCalls:
		callers := slices.Repeat([]caller{l.goClient(ctx)}, localTenants)
		sources = append(sources, source{"go-local", 300, callers, func(i int) uint64 { return localTenant(l.Machine, i) }})
	case travelers: // One cell's bounds say nothing of the other's tenants.
		sources = those(sources, func(s source) bool { return !strings.HasPrefix(s.kind, "bounds-") || s.kind == "bounds-go" })
		sources = append(sources, l.travelSources(ctx)...)
	case snapshots:
		sources = append(sources, l.snapshotSources(ctx)...)
	case manyBounds:
		sources[slices.IndexFunc(sources, func(s source) bool { return s.kind == "bounds-http" })].rate = 40
	case faultyCaller:
		go neglect(ctx, l.Agents[0])
	case busyAgent:
		if strings.HasSuffix(l.Machine, "1") {
			keepBusy(ctx, l.Agents[0], uint64(l.Tenants))
		}
	}
	return sources
}

// naming makes an asker name the cluster in each request, if the load has an ID.
func (l *load) naming(ask asker) asker {
	if l.Cluster == "" {
		return ask
	}
	return func(ctx context.Context, address string, tenant, count uint64) answer {
		return ask(metadata.AppendToOutgoingContext(ctx, "tso-cluster", l.Cluster), address, tenant, count)
	}
}

const (
	agentTimeout = 6 * time.Second // An agent keeps a request for 5 s.
	probeTimeout = 8 * time.Second // Long enough to hear what a stalled server says when it wakes.
)

func (l *load) goClient(ctx context.Context, options ...tso.Option) caller {
	return reserving(l.dial(ctx, options...).Reserve)
}

func (l *load) dial(ctx context.Context, options ...tso.Option) *tso.Client {
	errorLog := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})) // For judgeWithheld.
	options = append(options, tso.WithZone(l.Zone), tso.WithLogger(errorLog))
	if l.Certificates != "" {
		options = append(options, tso.WithCertificates(l.Certificates))
	}
	if l.East != nil {
		options = append(options, tso.WithCell(l.East))
	}
	return must(tso.Dial(ctx, l.Store, options...))
}

func reserving(reserve func(context.Context, tso.TenantID, int) (tso.Timestamp, error)) caller {
	return func(ctx context.Context, c *call) {
		first, err := reserve(ctx, tso.TenantID(c.Tenant), int(c.Count))
		if err != nil {
			c.Outcome, c.Note = goFailure(ctx, err), err.Error()
			return
		}
		c.Outcome, c.First = issued, uint64(first)
	}
}

func goFailure(ctx context.Context, err error) outcome {
	switch {
	case errors.Is(err, tso.ErrUnknownTenant):
		return unknown
	case errors.Is(err, tso.ErrRejected):
		return rejected
	case errors.Is(err, tso.ErrWrongCluster):
		return wrongCluster
	case ctx.Err() != nil:
		return unanswered
	}
	return illegal
}

func dialPD(ctx context.Context, tenant uint64, addresses []string, certificates string) pd.Client {
	var security pd.SecurityOption
	if certificates != "" {
		in := func(name string) string { return filepath.Join(certificates, name) }
		security = pd.SecurityOption{CAPath: in("ca.crt"), CertPath: in("tls.crt"), KeyPath: in("tls.key")}
	}
	return safepd.Wrap(ctx, must(pd.NewClientWithKeyspace(ctx, uint32(tenant), slices.Clone(addresses), security, safepd.Announce())))
}

// pdClient is TiKV's client with its default options. It is wrapped, and its caller repeats a failed call at once, as api.md asks.
func (l *load) pdClient(ctx context.Context, tenant uint64, addresses []string, certificates string) caller {
	client := dialPD(ctx, tenant, addresses, certificates)
	var waiting atomic.Int64
	return func(ctx context.Context, c *call) {
		l.retry(ctx, c, &waiting, func() answer {
			physical, logical, err := client.GetTS(ctx)
			switch {
			case err == nil:
				return answer{outcome: issued, first: uint64(physical<<18 + logical)}
			case strings.Contains(err.Error(), "code = NotFound"):
				return answer{outcome: unknown, err: err}
			}
			return answer{outcome: refused, err: err}
		})
	}
}

// logTiKV sends the log of TiKV's clients to the machine's. It also records the panic with which such a client meets a
// timestamp that went back, and stops only that client.
func (l *load) logTiKV() {
	config := zap.NewProductionConfig()
	config.DisableStacktrace, config.Sampling.Initial = true, 10
	config.EncoderConfig.EncodeTime = func(_ time.Time, to zapcore.PrimitiveArrayEncoder) { to.AppendFloat64(l.now().Seconds()) }
	logger := must(config.Build(zap.Hooks(func(entry zapcore.Entry) error {
		if at := l.now(); entry.Level >= zap.PanicLevel {
			l.write(&call{Machine: l.Machine, Kind: "pd", Due: at, Began: at, Asked: at, Done: at, Outcome: fellBack, Note: entry.Message})
			select {}
		}
		return nil
	})))
	log.ReplaceGlobals(logger, &log.ZapProperties{Core: logger.Core(), Level: config.Level})
}

// searcher is an HTTP or gRPC caller that finds a server as api.md says: it starts at a member, follows redirects, keeps
// the server that answers, and goes back to the store when that fails. It takes the members in turn and keeps to one
// that answers. Where it has a choice, it asks last a process that has been silent during the call. A careful one
// also keeps a rule that api.md has gained since: it asks a member that was silent only after the others have failed twice.
func (l *load) searcher(ask asker, timeout time.Duration, members []string) caller {
	var lastServer atomic.Pointer[string]
	var lastMember, waiting atomic.Int64
	lastMember.Store(rand.Int64N(int64(len(members))))
	return func(ctx context.Context, c *call) {
		var servers []string
		if server := lastServer.Load(); server != nil {
			servers = []string{*server}
		}
		member, wasSilent := int(lastMember.Load()), map[string]bool{}
		refusals := map[string]int{} // Since the last silence.
		deservesATry := func(m string) bool { return !wasSilent[m] && refusals[m] < 2 }
		l.retry(ctx, c, &waiting, func() answer {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			for l.Careful && wasSilent[members[member]] && slices.ContainsFunc(members, deservesATry) {
				member = (member + 1) % len(members)
			}
			address, atMember := members[member], len(servers) == 0
			if !atMember {
				i := max(0, slices.IndexFunc(servers, func(server string) bool { return !wasSilent[server] }))
				address, servers = servers[i], slices.Concat(servers[:i], servers[i+1:])
			}
			a := ask(ctx, address, c.Tenant, c.Count)
			a.from, wasSilent[address] = address, a.outcome == silent
			failed := a.outcome == refused || a.outcome == silent
			switch a.outcome {
			case redirected:
				servers = a.route
			case refused:
				refusals[address]++
			case silent:
				clear(refusals)
			}
			switch last := lastServer.Load(); {
			case atMember && failed:
				member = (member + 1) % len(members)
			case atMember:
				lastMember.Store(int64(member))
			case a.outcome == issued:
				lastServer.Store(&address)
			case failed && last != nil && *last == address:
				lastServer.CompareAndSwap(last, nil)
			}
			if !atMember && a.outcome == refused && len(servers) == 0 { // That member may be cut off with the server that it named.
				for range members {
					member = (member + 1) % len(members)
					if !wasSilent[members[member]] {
						break
					}
				}
			}
			return a
		})
	}
}

// probe asks one server once, whatever has become of it, as a caller with a stale route would.
func probe(ask asker, server string) caller {
	return func(ctx context.Context, c *call) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		a := ask(ctx, server, c.Tenant, c.Count)
		c.Outcome, c.First, c.Server = a.outcome, a.first, server
		if a.outcome == illegal {
			c.Note = a.err.Error()
		}
	}
}

// retry repeats an attempt until it has a final outcome. It pauses only between attempts that fail in quick succession.
// Only a caller's oldest calls persist through failures, or in an outage the harness's own retries would starve the machine.
func (l *load) retry(ctx context.Context, c *call, waiting *atomic.Int64, attempt func() answer) {
	persists := waiting.Add(1) <= 5
	if persists {
		defer waiting.Add(-1)
	} else {
		waiting.Add(-1)
	}
	var trail []string
	for c.Outcome = unanswered; c.Outcome == unanswered && ctx.Err() == nil; {
		c.Asked = l.now()
		a := attempt()
		took := l.now() - c.Asked
		if took > 200*time.Millisecond && len(trail) < 30 {
			trail = append(trail, fmt.Sprintf("at %.1f %s %s for %.1f s", c.Asked.Seconds(), a.from, a.outcome, took.Seconds()))
		}
		switch a.outcome {
		case refused, silent:
			if !persists {
				c.Outcome = a.outcome
				break
			}
			time.Sleep(min((l.now()-c.Began)/4, 200*time.Millisecond) - took)
		case redirected:
		case issued, stale, safe, ahead:
			c.Outcome, c.First, c.Server = a.outcome, a.first, a.from
		default:
			c.Outcome, trail = a.outcome, append(trail, a.err.Error())
		}
	}
	c.Note = strings.Join(trail, "; ")
}
