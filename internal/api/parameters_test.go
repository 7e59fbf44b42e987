package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/assert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func TestHTTPIgnoresNothingThatACallerMayRelyOn(t *testing.T) {
	const post, id = "POST /v1/tenants/42/timestamps", "00000000000000c1"
	address := serve(t, always{reply: issued})
	for _, c := range []struct{ request, header, body, refusal string }{
		{request: post + "?clutser=" + id, refusal: "clutser"},
		{request: post + "?Count=5", refusal: "Count"},
		{request: post + "?above=900000000000000000", refusal: "above"},
		{request: post + "?count=1&count=9", refusal: "count is repeated"},
		{request: post + "?cluster=&cluster=" + id, refusal: "cluster is repeated"},
		{request: post, header: "Tso-Clutser", refusal: "Tso-Clutser"},
		{request: post, header: "X-Tso-Cluster", refusal: "X-Tso-Cluster"},
		{request: post, body: strings.Repeat(" ", 2000) + `{"count": 9}`, refusal: "no body"},
		{request: "GET /v1/bounds?clutser=" + id, refusal: "clutser"},
		{request: "GET /v1/bounds?a;cluster=" + id, refusal: "malformed"},
		{request: "GET /v1/bounds", body: `{"cluster": "c2"}`, refusal: "no body"},
		{request: "GET /v1/cluster?adress=a:1", refusal: "adress"},
		{request: post + "?count=2&cluster=", header: "Tso-Cluster", body: "{}"},
		{request: post, header: "Tso-Server"},
		{request: "GET /v1/cluster?address=a:1&address=b:1"},
		{request: "GET /readyz?verbose"},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		request := assert.Must(http.NewRequestWithContext(t.Context(), method, "http://"+address+path, strings.NewReader(c.body)))
		if c.header != "" {
			request.Header.Set(c.header, id)
		}
		response := assert.Must(http.DefaultClient.Do(request))
		body := string(assert.Must(io.ReadAll(response.Body)))
		response.Body.Close()
		want := map[bool]int{true: http.StatusOK, false: http.StatusBadRequest}[c.refusal == ""]
		if response.StatusCode != want || !strings.Contains(body, c.refusal) {
			t.Errorf("%s %s = %d %s; want %d %s", c.request, c.header, response.StatusCode, body, want, c.refusal)
		}
	}
}

func TestGRPCRefusesAMisspeltNameOfTheCluster(t *testing.T) {
	conn := assert.Must(grpc.NewClient(serve(t, always{reply: issued}), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	for key, want := range map[string]codes.Code{"tso_cluster": codes.InvalidArgument, "tso-cluster-id": codes.InvalidArgument, "tso-cluster": codes.OK} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), key, "00000000000000c1")
		if _, err := tsov1.NewOracleClient(conn).Reserve(ctx, &tsov1.ReserveRequest{Tenant: 42, Count: 1}); status.Code(err) != want {
			t.Errorf("the metadata %s gave %v; want %v", key, err, want)
		}
	}
}
