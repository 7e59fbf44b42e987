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

// healthService says what /readyz says, of the process and of each of its services.
type healthService struct {
	health.UnimplementedHealthServer
	oracle  Oracle
	server  *grpc.Server
	closing <-chan struct{}
}

func (h *healthService) state(service string) health.HealthCheckResponse_ServingStatus {
	switch _, offered := h.server.GetServiceInfo()[service]; {
	case service != "" && !offered:
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case h.oracle.Ready() != nil:
		return health.HealthCheckResponse_NOT_SERVING
	}
	return health.HealthCheckResponse_SERVING
}

func (h *healthService) Check(_ context.Context, p *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	state := h.state(p.Service)
	if state == health.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Error(codes.NotFound, "this process offers no such service") // Quoting the name would multiply its size.
	}
	return &health.HealthCheckResponse{Status: state}, nil
}

func (h *healthService) Watch(p *health.HealthCheckRequest, stream health.Health_WatchServer) error {
	ticks := time.Tick(watchInterval)
	for told := health.HealthCheckResponse_UNKNOWN; ; {
		if state := h.state(p.Service); state != told {
			told = state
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
