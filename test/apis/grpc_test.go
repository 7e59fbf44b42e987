package apis

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

func TestBadRequestOnAStreamGetsAVerdictAndNoTimestamp(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	for _, p := range r.Processes() {
		stream := r.OpenStream(p)
		for _, bad := range []struct {
			request *tsov1.ReserveStreamRequest
			want    tsov1.Verdict
		}{
			{&tsov1.ReserveStreamRequest{Id: 1, Tenant: 1, Count: 65537}, tsov1.Verdict_VERDICT_MALFORMED},
			{&tsov1.ReserveStreamRequest{Id: 2, Tenant: 0, Count: 1}, tsov1.Verdict_VERDICT_MALFORMED},
			{&tsov1.ReserveStreamRequest{Id: 3, Tenant: 1, Count: 1, Cluster: 2}, tsov1.Verdict_VERDICT_WRONG_CLUSTER},
		} {
			r.Must(stream.Send(bad.request))
			reply, err := stream.Recv()
			r.Must(err)
			if reply.Id != bad.request.Id || reply.Verdict != bad.want || reply.First != 0 {
				t.Errorf("%v answered {%v} with {%v}; want %v", p, bad.request, reply, bad.want)
			}
		}
	}
}

func TestMalformedGRPCMessageIsAnError(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	cutShort := new(emptypb.Empty)
	cutShort.ProtoReflect().SetUnknown([]byte{0x08, 0xff}) // A tenant whose varint never ends.
	for _, p := range r.Processes() {
		err := r.DialGRPC(p).Invoke(rig.Deadline(t, rig.Promise), tsov1.Oracle_Reserve_FullMethodName, cutShort, new(tsov1.ReserveResponse))
		if code := status.Code(err); code != codes.Internal && code != codes.InvalidArgument {
			t.Errorf("%v answered a malformed message with %v", p, err)
		}
	}
}
