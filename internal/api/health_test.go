package api_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"
)

// polled is an oracle that counts how often it is asked whether it is ready. A real one takes its core's lock for that.
type polled struct {
	always
	polls   atomic.Int64
	unready atomic.Bool
}

func (p *polled) Ready() error {
	p.polls.Add(1)
	if p.unready.Load() {
		return errors.New("unproven")
	}
	return nil
}

func TestIdleHealthWatchesCostTheOracleNoMoreThanOne(t *testing.T) {
	oracle := new(polled)
	client := health.NewHealthClient(connect(t, serve(t, oracle)))
	watches := make([]health.Health_WatchClient, 200)
	for i := range watches {
		watch, err := client.Watch(t.Context(), &health.HealthCheckRequest{})
		if err != nil {
			t.Fatal(err)
		}
		watches[i] = watch
	}
	expect := func(want health.HealthCheckResponse_ServingStatus) {
		t.Helper()
		for _, watch := range watches {
			if got, err := watch.Recv(); got.GetStatus() != want {
				t.Fatalf("a watch got %v, %v; want %v", got, err, want)
			}
		}
	}
	expect(health.HealthCheckResponse_SERVING)

	began, before := time.Now(), oracle.polls.Load()
	oracle.unready.Store(true)
	expect(health.HealthCheckResponse_NOT_SERVING)
	oracle.unready.Store(false)
	expect(health.HealthCheckResponse_SERVING)
	if polls, took := oracle.polls.Load()-before, time.Since(began); polls > 2+int64(4*took.Seconds()) {
		t.Errorf("%d watches asked the oracle %d times in %v; want four times a second", len(watches), polls, took)
	}
}
