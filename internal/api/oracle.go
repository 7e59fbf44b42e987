package api

import (
	"context"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// maxOutstanding bounds the requests of one stream whose replies have not been sent.
const maxOutstanding = 1024

var errClosing = status.Error(codes.Unavailable, "this process is stopping; ask another")

type oracleService struct {
	tsov1.UnimplementedOracleServer
	oracle  Oracle
	closing <-chan struct{}
}

func (s *oracleService) Reserve(ctx context.Context, p *tsov1.ReserveRequest) (*tsov1.ReserveResponse, error) {
	route := convert.RouteFromProto(p.Route)
	// A client that knows the primary, and yet asks a standby, has had no answer there. An old route is still redirected.
	req := wire.Request{Tenant: ids.TenantID(p.Tenant), Count: p.Count, Group: route.Group, Seen: route.Seen, Quiet: route.Group != 0}
	reply, err := ask(ctx, s.oracle, req)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	switch reply.Verdict {
	case wire.Issued:
		return &tsov1.ReserveResponse{First: uint64(reply.First), Count: req.Count}, nil
	case wire.Redirected:
		return nil, detailed(codes.FailedPrecondition, explain(req, reply), convert.RouteToProto(reply.Route))
	case wire.UnknownTenant:
		return nil, status.Error(codes.NotFound, explain(req, reply))
	case wire.Forbidden:
		return nil, status.Error(codes.PermissionDenied, explain(req, reply))
	case wire.Malformed:
		return nil, status.Error(codes.InvalidArgument, explain(req, reply))
	}
	return nil, status.Error(codes.Unavailable, explain(req, reply))
}

// ReserveStream sends replies until no more requests will come and all have been answered.
func (s *oracleService) ReserveStream(stream tsov1.Oracle_ReserveStreamServer) error {
	// A request holds a slot until its reply is sent, so replies always has room.
	slots := make(chan struct{}, maxOutstanding)
	replies := make(chan *wire.Reply, maxOutstanding)
	ended := make(chan error, 1)
	go func() { ended <- s.read(stream, slots, func(reply wire.Reply) { replies <- &reply }) }()

	var end error
	for closing := s.closing; end == nil || len(slots) > 0; {
		select {
		case reply := <-replies:
			if err := stream.Send(convert.ReplyToProto(*reply)); err != nil {
				return err
			}
			<-slots
		case end = <-ended:
		case <-closing:
			end, closing = errClosing, nil
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
	if end == io.EOF {
		return nil
	}
	return end
}

// read passes requests to the oracle, and returns why it stopped.
func (s *oracleService) read(stream tsov1.Oracle_ReserveStreamServer, slots chan<- struct{}, reply func(wire.Reply)) error {
	for who := identityOf(stream.Context()); ; {
		p, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case slots <- struct{}{}:
			askFor(who, s.oracle, convert.RequestFromProto(p), reply)
		case <-s.closing:
			return errClosing
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// detailed returns a gRPC error that holds a detail for programs beside its message for people.
func detailed(code codes.Code, message string, detail protoadapt.MessageV1) error {
	s, err := status.New(code, message).WithDetails(detail)
	if err != nil {
		return status.Error(code, message)
	}
	return s.Err()
}
