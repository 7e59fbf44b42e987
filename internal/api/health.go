package api

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const watchInterval = 250 * time.Millisecond

// healthService implements gRPC health checking. The process and each of its services report the same state as
// /readyz.
//
// Admission control sees only what a caller sends, so a watch must cost nothing while it is idle. One goroutine asks the
// oracle for all of them.
type healthService struct {
	health.UnimplementedHealthServer
	oracle   Oracle
	services func() map[string]grpc.ServiceInfo
	closing  <-chan struct{}

	polling sync.Once
	mu      sync.Mutex
	ready   bool
	changed chan struct{} // Closed and replaced when ready changes.
}

func newHealthService(oracle Oracle, server *grpc.Server, closing <-chan struct{}) *healthService {
	return &healthService{oracle: oracle, services: sync.OnceValue(server.GetServiceInfo), closing: closing, changed: make(chan struct{})}
}

func (h *healthService) state(service string, ready bool) health.HealthCheckResponse_ServingStatus {
	_, offered := h.services()[service]
	switch {
	case service != "" && !offered:
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case !ready:
		return health.HealthCheckResponse_NOT_SERVING
	}
	return health.HealthCheckResponse_SERVING
}

// refresh asks the oracle, and wakes the watches if its answer has changed.
func (h *healthService) refresh() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ready := h.oracle.Ready() == nil; ready != h.ready {
		close(h.changed)
		h.ready, h.changed = ready, make(chan struct{})
	}
}

func (h *healthService) latest() (ready bool, changed <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ready, h.changed
}

func (h *healthService) poll() {
	for ticks := time.Tick(watchInterval); ; h.refresh() {
		select {
		case <-ticks:
		case <-h.closing:
			return
		}
	}
}

func (h *healthService) Check(ctx context.Context, p *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	if conn := peerOfCall(ctx).pd; conn != nil {
		conn.Started.Store(true)
	}
	state := h.state(p.Service, h.oracle.Ready() == nil)
	if state == health.HealthCheckResponse_SERVICE_UNKNOWN {
		// The message omits the name, which the peer chose, because quoting could multiply the name's size.
		return nil, status.Error(codes.NotFound, "this process offers no such service")
	}
	return &health.HealthCheckResponse{Status: state}, nil
}

func (h *healthService) Watch(p *health.HealthCheckRequest, stream health.Health_WatchServer) error {
	h.polling.Do(func() { go h.poll() })
	h.refresh()
	lastSent := health.HealthCheckResponse_UNKNOWN
	for {
		ready, changed := h.latest()
		if state := h.state(p.Service, ready); state != lastSent {
			lastSent = state
			if err := stream.Send(&health.HealthCheckResponse{Status: state}); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-h.closing:
			return errClosing
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
