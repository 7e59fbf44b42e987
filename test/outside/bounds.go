package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"google.golang.org/grpc/metadata"
)

// This file asks for the bounds of all tenants' timestamps, and judges them.

const boundsTimeout = 3 * time.Second

// boundsSources each ask once, as a probe does. HTTP and gRPC ask any process, whatever has become of it.
func (l *load) boundsSources(ctx context.Context) []source {
	by := func(protocol string, ask func(context.Context) (low, high uint64, ok bool)) source {
		return source{"bounds-" + protocol, 2, []caller{func(ctx context.Context, c *call) {
			ctx, cancel := context.WithTimeout(ctx, boundsTimeout)
			defer cancel()
			c.Outcome = refused
			if low, high, ok := ask(ctx); ok {
				c.Outcome, c.Min, c.Max = bounded, low, high
			}
		}}, func(int) uint64 { return 0 }}
	}
	secure, nodes := clientTLS(l.Certificates), slices.Concat(l.AllMembers, l.Servers)
	client, tikv, agent := l.dial(ctx), dialPD(ctx, busyTenant, l.Store, l.Certificates), l.framer(l.Agents[0])
	web, scheme := httpClient(secure, boundsTimeout)
	return []source{
		by("go", func(ctx context.Context) (uint64, uint64, bool) {
			got, err := client.Bounds(ctx)
			return uint64(got.Min), uint64(got.Max), err == nil
		}),
		by("frames", func(ctx context.Context) (uint64, uint64, bool) {
			got, _ := agent.exchange(ctx, callFrame(boundsFrame, 0, 0))
			return little.Uint64(got[16:]), little.Uint64(got[24:]), got[1] == 1
		}),
		by("tikv", func(ctx context.Context) (uint64, uint64, bool) {
			physical, logical, err := tikv.GetMinTS(ctx)
			return uint64(physical<<18 + logical), math.MaxUint64, err == nil
		}),
		by("grpc", func(ctx context.Context) (uint64, uint64, bool) {
			conn := dialGRPC(nodes[rand.N(len(nodes))], secure)
			defer conn.Close()
			if l.Cluster != "" {
				ctx = metadata.AppendToOutgoingContext(ctx, "tso-cluster", l.Cluster)
			}
			got, err := tsov1.NewOracleClient(conn).Bounds(ctx, &tsov1.BoundsRequest{})
			return got.GetMin(), got.GetMax(), err == nil
		}),
		by("http", func(ctx context.Context) (uint64, uint64, bool) {
			request := must(http.NewRequestWithContext(ctx, http.MethodGet, scheme+nodes[rand.N(len(nodes))]+"/v1/bounds", nil))
			if l.Cluster != "" {
				request.Header.Set("tso-cluster", l.Cluster)
			}
			response, err := web.Do(request)
			if err != nil {
				return 0, 0, false
			}
			defer response.Body.Close()
			var got struct {
				Min, Max uint64 `json:",string"`
			}
			err = json.NewDecoder(response.Body).Decode(&got)
			return got.Min, got.Max, err == nil && response.StatusCode == 200
		}),
	}
}

func (j *judge) judgeBounds() {
	var values, bounds []*call
	for i := range j.calls {
		switch c := &j.calls[i]; c.Outcome {
		case issued:
			values = append(values, c)
		case bounded:
			bounds = append(bounds, c)
		}
	}
	afterHighest(bounds, func(b *call) uint64 { return b.Min }, values, func(b, c *call) {
		j.count(minIsTrue, c.First > b.Min, func() string { return fmt.Sprint(c, " after ", b) })
	})
	afterHighest(values, (*call).last, bounds, func(c, b *call) {
		j.count(maxIsTrue, c.last() <= b.Max, func() string { return fmt.Sprint(b, " after ", c) })
	})
}

// afterHighest pairs each later call with the highest of the earlier ones that had ended when it was asked, or
// for Recent so much before.
func afterHighest(earlier []*call, height func(*call) uint64, later []*call, visit func(highest, later *call)) {
	slices.SortFunc(earlier, func(a, b *call) int { return cmp.Compare(a.Done, b.Done) })
	slices.SortFunc(later, func(a, b *call) int { return cmp.Compare(a.Asked-a.MaxAge, b.Asked-b.MaxAge) })
	var highest *call
	for _, c := range later {
		for ; len(earlier) > 0 && earlier[0].Done < c.Asked-c.MaxAge; earlier = earlier[1:] {
			if highest == nil || height(earlier[0]) > height(highest) {
				highest = earlier[0]
			}
		}
		if highest != nil {
			visit(highest, c)
		}
	}
}
