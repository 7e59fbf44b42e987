package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// recorder keeps its spans after it is shut down.
type recorder struct{ tracetest.InMemoryExporter }

func (*recorder) Shutdown(context.Context) error { return nil }

func TestEachCallIsASpanOfItsTransaction(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := assert.Must(cluster.Start(ctx, cluster.Config{Binary: assert.Must(built.TSO(t.TempDir(), false))}))
	defer c.Close()
	assert.NoError(c.Init(ctx, 1, 1))

	for tenant, want := range map[tso.TenantID]struct {
		err    error
		calls  int
		status codes.Code
	}{1: {nil, 2, codes.Unset}, 2: {tso.ErrUnknownTenant, 1, codes.Error}} {
		var spans recorder
		if err := run(ctx, &spans, c.Store(), tenant); !errors.Is(err, want.err) {
			t.Fatalf("tenant %d: %v; want %v", tenant, err, want.err)
		}
		all, calls := spans.GetSpans(), 0
		transaction := all[len(all)-1]
		for _, span := range all {
			if span.Name != "timestamp" {
				continue
			}
			calls++
			if !span.Parent.Equal(transaction.SpanContext) || span.Status.Code != want.status || !span.EndTime.After(span.StartTime) {
				t.Errorf("tenant %d has the span %+v", tenant, span)
			}
		}
		if calls != want.calls {
			t.Errorf("tenant %d has %d spans of calls; want %d", tenant, calls, want.calls)
		}
	}
}
