package identity

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/pdpb"
	"github.com/ledgerline/tso/proto/pd/tsopb"
	"github.com/ledgerline/tso/test/rig"
)

// TiKV's client takes whatever ID it is first told, so only a load balancer or an interceptor can name its cluster.
func TestPDsServicesServeNoCallerWhoseMetadataNamesAnotherCluster(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	own := r.OwnCluster()
	for _, p := range []*cluster.Process{r.Members()[0], r.Servers()[0], r.StartAgent()} {
		conn := r.DialGRPC(p)
		ask := func(cluster string) error {
			ctx := metadata.AppendToOutgoingContext(rig.Deadline(t, rig.Patience), admin.ClusterKey, cluster)
			stream := assert.Must(rig.OpenPD(ctx, conn))
			_ = stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // If it fails, so does Recv.
			_, err := stream.Recv()
			return err
		}
		rig.Eventually(t, p.Name+" serves its own cluster's caller", func() bool { return ask(own.Hex()) == nil })
		if ask((own + 1).Hex()) == nil {
			t.Errorf("%v gave a timestamp to another cluster's caller", p)
		}
		ctx := metadata.AppendToOutgoingContext(rig.Deadline(t, rig.Patience), admin.ClusterKey, (own + 1).Hex())
		if found, _ := pdpb.NewPDClient(conn).GetMembers(ctx, &pdpb.GetMembersRequest{}); found.GetHeader().GetClusterId() == uint64(own) {
			t.Errorf("%v gave its ID to another cluster's caller, which would keep to it", p)
		}
	}
}

func TestAStreamServesNoRequestWhoseFieldAndMetadataNameDifferentClusters(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	own := r.OwnCluster()
	ctx := metadata.AppendToOutgoingContext(rig.Deadline(t, rig.Patience), admin.ClusterKey, (own + 1).Hex())
	stream := assert.Must(tsov1.NewOracleClient(r.DialGRPC(r.Servers()[0])).ReserveStream(ctx))
	r.Must(stream.Send(&tsov1.ReserveStreamRequest{Id: 1, Tenant: 1, Count: 1, Cluster: uint64(own)}))
	if reply, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("the request got %v, %v", reply, err)
	}
}
