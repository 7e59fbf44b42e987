package api_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func connect(t *testing.T, address string) *grpc.ClientConn {
	conn, err := stream.Connect(address, nil, trust.Process)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// send opens a stream, and sends requests with IDs from 1 to n.
func send(t *testing.T, address string, n uint64) tsov1.Oracle_ReserveStreamClient {
	s, err := tsov1.NewOracleClient(connect(t, address)).ReserveStream(t.Context())
	for id := uint64(1); id <= n && err == nil; id++ {
		err = s.Send(&tsov1.ReserveStreamRequest{Id: id, Tenant: 42, Count: 1})
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestUnaryCallUsesThePublishedCodes(t *testing.T) {
	for want, reply := range map[codes.Code]wire.Reply{
		codes.OK:              issued,
		codes.Unavailable:     {Verdict: wire.Refused},
		codes.NotFound:        {Verdict: wire.UnknownTenant},
		codes.InvalidArgument: {Verdict: wire.Malformed},
	} {
		oracle := tsov1.NewOracleClient(connect(t, serve(t, always{reply: reply})))
		got, err := oracle.Reserve(t.Context(), &tsov1.ReserveRequest{Tenant: 42, Count: 1})
		if status.Code(err) != want || got.GetFirst() != uint64(reply.First) {
			t.Errorf("Reserve = %v, %v; want %v", got, err, want)
		}
	}
}

func TestARefusalIsRetryableWhateverItsReason(t *testing.T) {
	for reason := wire.NoLease; reason <= wire.Forwarding; reason++ {
		address := serve(t, always{reply: wire.Reply{Verdict: wire.Refused, Reason: reason}})
		_, err := tsov1.NewOracleClient(connect(t, address)).Reserve(t.Context(), &tsov1.ReserveRequest{Tenant: 42, Count: 1})
		if status.Code(err) != codes.Unavailable {
			t.Errorf("when %v, Reserve = %v; want Unavailable", reason, err)
		}
		if response, _ := fetch(t, address, "POST /v1/tenants/42/timestamps"); response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("when %v, HTTP answers %s; want 503", reason, response.Status)
		}
	}
}

func TestUnaryCallAtTheWrongProcessSaysWhereToGo(t *testing.T) {
	primary := apitest.NewOracle()
	address := serve(t, primary)
	req := &tsov1.ReserveRequest{Tenant: 42, Count: 1}
	_, err := tsov1.NewOracleClient(connect(t, serve(t, always{reply: redirectTo(address)}))).Reserve(t.Context(), req)
	if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), address) {
		t.Fatalf("Reserve: %v; want to be sent to %s", err, address)
	}
	route := status.Convert(err).Details()[0].(*tsov1.Route)
	go tsov1.NewOracleClient(connect(t, route.Members[0])).Reserve(t.Context(), req)
	asked := <-primary
	if want := (wire.Request{Tenant: 42, Count: 1, Mode: wire.Forward}); asked.Request != want {
		t.Errorf("the primary was asked %+v; want the confirmed request %+v", asked.Request, want)
	}
	asked.Answer(issued)
}

func TestParkedRequestDelaysNoOtherAndOutlivesAHalfClose(t *testing.T) {
	oracle := apitest.NewOracle()
	s := send(t, serve(t, oracle), 2)
	s.CloseSend()
	held, quick := <-oracle, <-oracle
	for _, asked := range []apitest.Asked{quick, held} {
		asked.Answer(issued)
		if got, err := s.Recv(); got.GetId() != uint64(asked.ID) {
			t.Fatalf("Recv = %v, %v; want the reply to %d", got, err, asked.ID)
		}
	}
	if _, err := s.Recv(); err != io.EOF {
		t.Errorf("the stream ended with %v; want a clean end", err)
	}
}

func TestStreamStopsReadingAtItsLimit(t *testing.T) {
	const published = 1024
	oracle := apitest.NewOracle()
	send(t, serve(t, oracle), published+1)
	var last apitest.Asked
	for range published {
		last = <-oracle
	}
	select {
	case <-oracle:
		t.Fatalf("more than %d requests are outstanding", published)
	case <-time.After(50 * time.Millisecond):
	}
	last.Answer(issued)
	<-oracle
}

func TestAcknowledgementFreesNoSlotOfAStream(t *testing.T) {
	const published = 1024
	oracle := apitest.NewOracle()
	s := send(t, serve(t, oracle), published+1)
	s.CloseSend()
	var parked []apitest.Asked
	for range published {
		asked := <-oracle
		asked.Answer(wire.Reply{Verdict: wire.Parked})
		parked = append(parked, asked)
	}
	expect := func(n int, want tsov1.Verdict) {
		t.Helper()
		for range n {
			if got, err := s.Recv(); got.GetVerdict() != want {
				t.Fatalf("Recv = %v, %v; want %v", got, err, want)
			}
		}
	}
	expect(published, tsov1.Verdict_VERDICT_PARKED)
	select {
	case <-oracle:
		t.Fatalf("more than %d requests have no final reply", published)
	case <-time.After(50 * time.Millisecond):
	}
	for _, asked := range parked {
		asked.Answer(issued)
	}
	(<-oracle).Answer(issued)
	expect(published+1, tsov1.Verdict_VERDICT_ISSUED)
}

func TestCloseAnswersWhatWasAskedThenEndsTheStream(t *testing.T) {
	oracle := apitest.NewOracle()
	address, stop := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: oracle})
	idle, busy := send(t, address, 1), send(t, address, 0)
	(<-oracle).Answer(issued)
	idle.Recv()
	busy.Send(&tsov1.ReserveStreamRequest{Tenant: 42, Count: 1})
	asked := <-oracle

	go stop()
	if _, err := idle.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the idle stream ended with %v; want Unavailable", err)
	}
	asked.Answer(issued)
	if _, err := busy.Recv(); err != nil {
		t.Errorf("the request in progress was lost: %v", err)
	}
	if _, err := busy.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the busy stream ended with %v; want Unavailable", err)
	}
}

func TestHealthFollowsReadiness(t *testing.T) {
	for want, unready := range map[health.HealthCheckResponse_ServingStatus]error{
		health.HealthCheckResponse_SERVING:     nil,
		health.HealthCheckResponse_NOT_SERVING: errors.New("unproven"),
	} {
		client := health.NewHealthClient(connect(t, serve(t, always{unready: unready})))
		if got, err := client.Check(t.Context(), &health.HealthCheckRequest{}); got.GetStatus() != want {
			t.Errorf("Check = %v, %v; want %v", got, err, want)
		}
		watch, err := client.Watch(t.Context(), &health.HealthCheckRequest{Service: "ledgerline.tso.v1.Oracle"})
		if err != nil {
			t.Fatal(err)
		}
		if got, err := watch.Recv(); got.GetStatus() != want {
			t.Errorf("Watch = %v, %v; want %v", got, err, want)
		}
	}
}

func TestUnfamiliarClientCanLearnTheAPIByReflection(t *testing.T) {
	s, err := reflection.NewServerReflectionClient(connect(t, serve(t, always{}))).ServerReflectionInfo(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	s.Send(&reflection.ServerReflectionRequest{
		MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "ledgerline.tso.v1.Oracle"},
	})
	if got, err := s.Recv(); got.GetFileDescriptorResponse() == nil {
		t.Errorf("reflection = %v, %v; want the file that defines Oracle", got, err)
	}
}

// overtaken is an oracle whose final answers overtake its acknowledgements, as they can when it has many to deliver.
type overtaken struct{ always }

func (overtaken) Ask(req wire.Request, reply func(wire.Reply)) {
	reply(wire.Reply{ID: req.ID, Verdict: wire.UnknownTenant})
	if req.Acknowledge {
		reply(wire.Reply{ID: req.ID, Verdict: wire.Parked})
	}
}

func TestNothingFollowsAFinalResponseOnAStream(t *testing.T) {
	s := send(t, serve(t, overtaken{}), 0)
	for id := uint64(1); id <= 2; id++ {
		sendErr := s.Send(&tsov1.ReserveStreamRequest{Id: id, Tenant: 42, Count: 1, Acknowledge: true})
		got, err := s.Recv()
		if got.GetId() != id {
			t.Fatalf("after request %d came %v, %v", id, got, errors.Join(sendErr, err))
		}
	}
}
