package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/lab/history"
)

// limits returns the measurements that a steady load cannot make. See saturation.go, clients.go and callers.go.
// It is no variable, so that the linker leaves them out of tso.
func limits() map[string]func(context.Context, *limit) error {
	return map[string]func(context.Context, *limit) error{
		"saturation":  saturation,
		"overload":    func(ctx context.Context, l *limit) error { return overload(ctx, l, false) },
		"flood":       func(ctx context.Context, l *limit) error { return overload(ctx, l, true) },
		"busy-tenant": busyTenant,
		"callers":     callers,
		"first":       func(ctx context.Context, l *limit) error { return arrive(ctx, l, 1) },
		"stampede":    func(ctx context.Context, l *limit) error { return arrive(ctx, l, l.Workload.Clients) },
		"idle":        idle,
	}
}

// LimitNames lists what RunLimit can measure.
func LimitNames() []string { return slices.Sorted(maps.Keys(limits())) }

// limit is one of the measurements in limits, in progress.
type limit struct {
	run
	calls []history.Call // Every call that the oracle answered.
	found Figures
}

// RunLimit makes one measurement, on a cluster of its own unless the config names one.
func RunLimit(ctx context.Context, name string, config Config) (*Result, error) {
	known := require(limits()[name] != nil, "the limit", name, fmt.Sprint("one of ", LimitNames()))
	if err := errors.Join(known, config.validate()); err != nil {
		return nil, err
	}
	l := &limit{run: run{Config: config, log: logger{config.Progress, Now()}}}
	if len(l.Store) == 0 {
		if err := l.startCluster(ctx); err != nil {
			return nil, err
		}
		defer l.cluster.Close()
	}
	if err := limits()[name](ctx, l); err != nil {
		return nil, err
	}
	return l.judge(l.calls, l.found, nil), nil
}
