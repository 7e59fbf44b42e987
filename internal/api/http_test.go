package api_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
)

var (
	issued = wire.Reply{Verdict: wire.Issued, First: 471600000000000007, Cluster: 0xc1}
	seen   = ids.Position{Term: 3, Revision: 812}
)

func redirectTo(servers ...string) wire.Reply {
	return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: 5, Seen: seen, Members: convert.Strings[ids.Address](servers)}}
}

// always is an oracle that gives every well-formed request the same reply.
type always struct {
	reply   wire.Reply
	unready error
}

func (a always) Ready() error { return a.unready }

func (a always) Ask(req wire.Request, reply func(wire.Reply)) {
	if verdict := req.Vet(0); verdict != 0 {
		a.reply = wire.Reply{Verdict: verdict}
	}
	reply(a.reply)
}

func serve(t *testing.T, oracle api.Oracle) string {
	address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: oracle})
	return address
}

func fetch(t *testing.T, address, request string) (*http.Response, string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response, string(body)
}

func TestHTTPAnswers(t *testing.T) {
	const post = "POST /v1/tenants/42/timestamps"
	for _, c := range []struct {
		oracle  always
		request string
		code    int
		says    string
	}{
		{always{reply: issued}, post, 200, `{"first":"471600000000000007","count":1,"cluster":"00000000000000c1"}`},
		{always{reply: issued}, post + "?count=65536", 200, `"count":65536`},
		{always{reply: issued}, post + "?count=65537", 400, `{"error":`},
		{always{reply: issued}, post + "?count=4294967297", 400, "count"},
		{always{reply: issued}, post + "?count=", 400, "count"},
		{always{reply: issued}, post + "?count=%zz", 400, "count"},
		{always{reply: issued}, post + "?cluster=c1", 400, "cluster"},
		{always{reply: wire.Reply{Verdict: wire.WrongCluster}}, post, 503, "another cluster"},
		{always{reply: issued}, "POST /v1/tenants/acme/timestamps", 400, "tenant"},
		{always{reply: issued}, "GET /v1/tenants/42/timestamps", 405, "POST"},
		{always{reply: wire.Reply{Verdict: wire.UnknownTenant}}, post, 404, `{"error":"there is no tenant 42`},
		{always{reply: wire.Reply{Verdict: wire.Refused, Reason: wire.NoLease}}, post, 503, "no lease"},
		{always{reply: wire.Reply{Verdict: wire.Redirected}}, post, 503, "between primaries"},
		{always{unready: errors.New("unproven")}, "GET /healthz", 200, "ok"},
		{always{unready: errors.New("unproven")}, "GET /readyz", 503, "unproven"},
		{always{}, "GET /readyz", 200, "ok"},
		{always{}, "GET /metrics", 200, ""},
	} {
		response, body := fetch(t, serve(t, c.oracle), c.request)
		if response.StatusCode != c.code || !strings.Contains(body, c.says) {
			t.Errorf("%s = %d %s; want %d %s", c.request, response.StatusCode, body, c.code, c.says)
		}
		if c.request == post && (response.Header.Get("Retry-After") != "") != (c.code == 503) {
			t.Errorf("a %d came with headers %v; want Retry-After on a 503 alone", c.code, response.Header)
		}
	}
}

func TestRedirectLeadsToAConfirmedRequestThatMayBeForwarded(t *testing.T) {
	primary := apitest.NewOracle()
	member := serve(t, always{reply: redirectTo(serve(t, primary))})
	go func() {
		asked := <-primary
		if want := (wire.Request{Tenant: 42, Count: 9, Mode: wire.Forward}); asked.Request != want {
			t.Errorf("the primary was asked %+v; want the confirmed request %+v", asked.Request, want)
		}
		asked.Answer(issued)
	}()
	if response, body := fetch(t, member, "POST /v1/tenants/42/timestamps?count=9"); response.StatusCode != 200 {
		t.Errorf("after the redirect: %d %s", response.StatusCode, body)
	}
}

// deafTo is a store member that hears every server but one.
type deafTo ids.Address

func (d deafTo) Hears(server ids.Address) bool { return server != ids.Address(d) }

func (deafTo) Membership() (pd.Membership, error) { return pd.Membership{}, nil }

func TestRedirectsVaryAndLeaveOutASilentServer(t *testing.T) {
	member, _ := apitest.Serve(t, apitest.AnyPort, api.Config{
		Oracle: always{reply: redirectTo("silent:1", "a:1", "b:1", "c:1")}, Member: deafTo("silent:1"),
	})
	stubborn := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	named := map[string]bool{}
	for range 8 {
		response, err := stubborn.Post("http://"+member+"/v1/tenants/42/timestamps", "", nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		location, err := response.Location()
		if err != nil {
			t.Fatal(err)
		}
		named[location.Host] = true
	}
	if len(named) < 2 || named["silent:1"] {
		t.Errorf("the redirects named %v; want several servers, and not the silent one", named)
	}
}

// A stall of this machine can make a half-close look late. The refusal may be repeated, so the caller has several tries.
func TestHTTPCallerThatHalfClosesIsServed(t *testing.T) {
	oracle := apitest.NewOracle()
	address := serve(t, oracle)
	for range 20 {
		conn := assert.Must(net.Dial("tcp", address)).(*net.TCPConn)
		defer conn.Close()
		io.WriteString(conn, "POST /v1/tenants/42/timestamps HTTP/1.1\r\nHost: localhost\r\n\r\n")
		conn.CloseWrite()
		asked := <-oracle
		time.Sleep(200 * time.Millisecond)
		asked.Answer(issued)
		if assert.Must(http.ReadResponse(bufio.NewReader(conn), nil)).StatusCode == http.StatusOK {
			return
		}
	}
	t.Error("the caller was never served")
}
