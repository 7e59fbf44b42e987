package pd_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

// open returns a stream to a server, on which a request for count values has been sent.
func open(t *testing.T, keyspace, count uint32) (oracle apitest.Oracle, stream tsopb.TSO_TsoClient, stop func()) {
	t.Helper()
	oracle = apitest.NewOracle()
	address, stop := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: oracle})
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if stream, err = tsopb.NewTSOClient(conn).Tso(t.Context()); err == nil {
		err = stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: keyspace}, Count: count})
	}
	if err != nil {
		t.Fatal(err)
	}
	return oracle, stream, stop
}

func TestARangeNeverCrossesAMillisecond(t *testing.T) {
	oracle, stream, _ := open(t, 7, 10)
	(<-oracle).Answer(wire.Reply{Verdict: wire.Issued, First: 5*stamp.Millisecond - 9})
	go func() { // An adapter that takes the first range never asks again.
		(<-oracle).Answer(wire.Reply{Verdict: wire.Issued, First: 5*stamp.Millisecond + 1})
	}()

	got, err := stream.Recv()
	if err != nil || got.Count != 10 || got.Timestamp.Physical != 5 || got.Timestamp.Logical != 10 {
		t.Fatalf("got {%v}, %v; want the last of the second range", got, err)
	}
}

func TestEveryBitOfATimestampReachesTheClient(t *testing.T) {
	const highest = 1<<63 - 1
	oracle, stream, _ := open(t, 7, 1)
	(<-oracle).Answer(wire.Reply{Verdict: wire.Issued, First: highest})

	got, err := stream.Recv()
	if err != nil || got.Timestamp.Physical != highest>>18 || got.Timestamp.Logical != 1<<18-1 {
		t.Fatalf("got {%v}, %v; want 45 bits of milliseconds and 18 of counter, all ones", got, err)
	}
}

func TestAServerIsAskedToForwardWithConfirmation(t *testing.T) {
	oracle, stream, _ := open(t, 7, 1)
	asked := <-oracle
	if want := (wire.Request{Tenant: 7, Count: 1, Mode: wire.Forward}); asked.Request != want {
		t.Errorf("asked %+v; want %+v", asked.Request, want)
	}
	asked.Answer(wire.Reply{Verdict: wire.Issued, First: 1, Forwarded: true})
	if _, err := stream.Recv(); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyRefusalsThatCanPassAreWordedForARetry(t *testing.T) {
	for verdict, retried := range map[wire.Verdict]bool{
		wire.Refused: true, wire.UnknownTenant: false, wire.Malformed: false, wire.WrongCluster: true, wire.Forbidden: false,
	} {
		oracle, stream, _ := open(t, 7, 1)
		go func() {
			for {
				select {
				case asked := <-oracle:
					asked.Answer(wire.Reply{Verdict: verdict})
				case <-t.Context().Done():
					return
				}
			}
		}()
		if _, err := stream.Recv(); err == nil || strings.Contains(err.Error(), "not primary") != retried {
			t.Errorf("verdict %d ended the stream with %v; want a retry: %t", verdict, err, retried)
		}
	}
}

func TestAStoppingServerSendsItsClientsOn(t *testing.T) {
	oracle, stream, stop := open(t, 7, 1)
	(<-oracle).Answer(wire.Reply{Verdict: wire.Issued, First: 1})
	if _, err := stream.Recv(); err != nil {
		t.Fatal(err)
	}
	stop()
	if _, err := stream.Recv(); err == nil || !strings.Contains(err.Error(), "not primary") {
		t.Errorf("the stream ended with %v; want the words that make the client look elsewhere", err)
	}
}
