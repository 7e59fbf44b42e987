package agents

import (
	"bufio"
	"encoding/json"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/test/rig"
)

// The caller gives its first request up, and keeps the connection. Nothing in an answer says which request it is for.
func TestHTTPCallerThatKeepsAConnectionAfterATimeoutGetsNoStaleValue(t *testing.T) {
	if knownbug.Expect(t, `a stale value`) {
		return
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Groups: 1, Idle: true})
	agent := r.RunAgent()
	fresh := func() uint64 { return rig.Post(rig.Deadline(t, rig.Patience), "1", "", agent.Address).First }
	fresh()
	conn := assert.Must(net.Dial("tcp", agent.Address))
	defer conn.Close()
	r.Must(conn.SetDeadline(time.Now().Add(rig.Patience)))
	request, answers := assert.Must(http.NewRequest(http.MethodPost, rig.TimestampsURL(agent.Address, 1), nil)), bufio.NewReader(conn)
	r.Must(request.Write(conn))
	assert.Must(answers.Peek(1)) // The answer arrives, and stays unread.

	before := fresh()
	r.Must(request.Write(conn))
	response := assert.Must(http.ReadResponse(answers, request))
	defer response.Body.Close()
	var got struct{ First json.Number }
	r.Must(json.NewDecoder(response.Body).Decode(&got))
	if first := uint64(assert.Must(got.First.Int64())); first <= before {
		t.Errorf("a stale value: %d, after %d", first, before)
	}
}

func TestHTTPAnswerNamesItsRequest(t *testing.T) {
	r := rig.Start(t, rig.Shape{Groups: 1, Idle: true})
	for _, p := range []*cluster.Process{r.RunAgent(), r.Servers()[0]} {
		conn := assert.Must(net.Dial("tcp", p.Address))
		defer conn.Close()
		r.Must(conn.SetDeadline(time.Now().Add(rig.Patience)))
		request, answers := assert.Must(http.NewRequest(http.MethodPost, rig.TimestampsURL(p.Address, 1), nil)), bufio.NewReader(conn)
		ids := []string{"given up", "awaited"}
		for _, id := range ids {
			request.Header.Set("X-Request-Id", id)
			r.Must(request.Write(conn))
		}
		for _, id := range ids {
			response := assert.Must(http.ReadResponse(answers, request))
			response.Body.Close()
			if got := response.Header.Get("X-Request-Id"); got != id {
				t.Errorf("%v names the request %q; want %q", p, got, id)
			}
		}
	}
}

func TestHTTPAnswerNamesItsRequestOnEveryRoute(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{})
	for _, p := range []*cluster.Process{r.RunAgent(), r.Servers()[0], r.Members()[0]} {
		for _, path := range []string{"/v1/bounds", "/v1/cluster", "/readyz", "/mistyped"} {
			request := assert.Must(http.NewRequestWithContext(rig.Deadline(t, rig.Patience), http.MethodGet, "http://"+p.Address+path, nil))
			request.Header.Set("X-Request-Id", "awaited")
			response := assert.Must(http.DefaultClient.Do(request))
			response.Body.Close()
			if got := response.Header.Get("X-Request-Id"); got != "awaited" {
				t.Errorf("%v names the request for %s %q", p, path, got)
			}
		}
	}
}
