package test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (r *rig) dialGRPC(p *cluster.Process) *grpc.ClientConn {
	r.t.Helper()
	conn, err := grpc.NewClient(p.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func (r *rig) openStream(p *cluster.Process) tsov1.Oracle_ReserveStreamClient {
	r.t.Helper()
	stream, err := tsov1.NewOracleClient(r.dialGRPC(p)).ReserveStream(deadline(r.t, patience))
	r.must(err)
	return stream
}

func TestBadRequestOnAStreamGetsAVerdictAndNoTimestamp(t *testing.T) {
	r := start(t, shape{})
	for _, p := range r.Processes() {
		stream := r.openStream(p)
		for _, bad := range []struct {
			request *tsov1.ReserveStreamRequest
			want    tsov1.Verdict
		}{
			{&tsov1.ReserveStreamRequest{Id: 1, Tenant: 1, Count: 65537}, tsov1.Verdict_VERDICT_MALFORMED},
			{&tsov1.ReserveStreamRequest{Id: 2, Tenant: 0, Count: 1}, tsov1.Verdict_VERDICT_MALFORMED},
			{&tsov1.ReserveStreamRequest{Id: 3, Tenant: 1, Count: 1, Cluster: 2}, tsov1.Verdict_VERDICT_WRONG_CLUSTER},
		} {
			r.must(stream.Send(bad.request))
			reply, err := stream.Recv()
			r.must(err)
			if reply.Id != bad.request.Id || reply.Verdict != bad.want || reply.First != 0 {
				t.Errorf("%v answered {%v} with {%v}; want %v", p, bad.request, reply, bad.want)
			}
		}
	}
}

func TestMalformedGRPCMessageIsAnError(t *testing.T) {
	r := start(t, shape{})
	cutShort := new(emptypb.Empty)
	cutShort.ProtoReflect().SetUnknown([]byte{0x08, 0xff}) // A tenant whose varint never ends.
	for _, p := range r.Processes() {
		err := r.dialGRPC(p).Invoke(deadline(t, promise), tsov1.Oracle_Reserve_FullMethodName, cutShort, new(tsov1.ReserveResponse))
		if code := status.Code(err); code != codes.Internal && code != codes.InvalidArgument {
			t.Errorf("%v answered a malformed message with %v", p, err)
		}
	}
}
