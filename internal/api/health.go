package api

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const watchInterval = 250 * time.Millisecond

// healthService implements gRPC health checking. The process and each of its services report the same state as
// /readyz.
type healthService struct {
	health.UnimplementedHealthServer
	oracle  Oracle
	server  *grpc.Server
	closing <-chan struct{}
}

func (h *healthService) state(service string) health.HealthCheckResponse_ServingStatus {
	_, offered := h.server.GetServiceInfo()[service]
	switch {
	case service != "" && !offered:
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case h.oracle.Ready() != nil:
		return health.HealthCheckResponse_NOT_SERVING
	}
	return health.HealthCheckResponse_SERVING
}

func (h *healthService) Check(ctx context.Context, p *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	if conn := peerOfCall(ctx).pd; conn != nil {
		conn.Started.Store(true)
	}
	state := h.state(p.Service)
	if state == health.HealthCheckResponse_SERVICE_UNKNOWN {
		// The message omits the name, which the peer chose, because quoting could multiply the name's size.
		return nil, status.Error(codes.NotFound, "this process offers no such service")
	}
	return &health.HealthCheckResponse{Status: state}, nil
}

func (h *healthService) Watch(p *health.HealthCheckRequest, stream health.Health_WatchServer) error {
	ticks := time.Tick(watchInterval)
	lastSent := health.HealthCheckResponse_UNKNOWN
	for {
		if state := h.state(p.Service); state != lastSent {
			lastSent = state
			if err := stream.Send(&health.HealthCheckResponse{Status: state}); err != nil {
				return err
			}
		}
		select {
		case <-ticks:
		case <-h.closing:
			return errClosing
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
