// Package manage tests `tso agent --manage`, as a control plane in another language uses it. Every answer is held to
// docs/openapi.yaml.
package manage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// controlPlane calls one agent.
type controlPlane struct {
	t      *testing.T
	agent  *cluster.Process
	client *http.Client
	url    string
	spec   *openapi3.T
	router routers.Router
	seen   sync.Map // Each answer's operation and status, as in "showTenant 404".
}

// startManager starts an agent with --manage on a Unix socket.
func startManager(r *rig.Rig) *controlPlane {
	flags := []string{"--manage"}
	if r.Credentials() != nil {
		flags = append(flags, "--tls", r.Credentials().Dir())
	}
	agent, err := r.AddSocketAgent(rig.Deadline(r.T, rig.Patience), flags...)
	r.Must(err)
	return callerOf(r.T, agent)
}

func callerOf(t *testing.T, agent *cluster.Process) *controlPlane {
	spec := assert.Must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml"))
	spec.Servers = nil
	// The file lets answers gain fields. Those of this build must all be in it.
	for _, schema := range spec.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	router, err := legacy.NewRouter(spec)
	if err != nil {
		t.Fatal(err)
	}
	c := &controlPlane{t: t, agent: agent, client: new(http.Client), url: "http://" + agent.Address, spec: spec, router: router}
	if path, isUnix := strings.CutPrefix(agent.Address, "unix:"); isUnix {
		c.url = "http://localhost"
		c.client.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", path) }}
	}
	return c
}

type answer struct {
	code int
	text string
}

// field reads a field as JavaScript would, for which every number is a float.
func (a answer) field(name string) string {
	var fields map[string]any
	assert.NoError(json.Unmarshal([]byte(a.text), &fields))
	return fmt.Sprint(fields[name])
}

// send makes one call, which is written as in `PUT 7/limit {"values": 1}`. Headers are pairs of a name and a value.
func (c *controlPlane) send(call string, headers ...string) answer {
	c.t.Helper()
	words := append(strings.SplitN(call, " ", 3), "")
	request := func() *http.Request {
		r := assert.Must(http.NewRequestWithContext(rig.Deadline(c.t, rig.Patience), words[0], c.url+"/v1/tenants/"+words[1], strings.NewReader(words[2])))
		if words[2] != "" {
			r.Header.Set("Content-Type", "application/json")
		}
		for i := 0; i < len(headers); i += 2 {
			r.Header.Set(headers[i], headers[i+1])
		}
		r.Host = cmp.Or(r.Header.Get("Host"), r.Host)
		return r
	}
	response, err := c.client.Do(request())
	if err != nil {
		c.t.Errorf("%s: %v", call, err)
		return answer{text: "{}"}
	}
	defer response.Body.Close()
	body := assert.Must(io.ReadAll(response.Body))
	if err := c.holdToSpec(request(), response, body); err != nil {
		c.t.Errorf("%s got %d %s, which openapi.yaml does not allow: %v", call, response.StatusCode, body, err)
	}
	return answer{response.StatusCode, string(body)}
}

// write sends a request's bytes on a connection of its own.
func (c *controlPlane) write(format string, args ...any) net.Conn {
	conn := assert.Must(cluster.DialAgent(c.t.Context(), c.agent.Address))
	c.t.Cleanup(func() { conn.Close() })
	assert.Must(fmt.Fprintf(conn, format, args...))
	return conn
}

func (c *controlPlane) holdToSpec(request *http.Request, response *http.Response, body []byte) error {
	route, parameters, err := c.router.FindRoute(request)
	if err != nil {
		return err
	}
	c.seen.Store(fmt.Sprint(route.Operation.OperationID, " ", response.StatusCode), true)
	asked := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route}
	if err := openapi3filter.ValidateRequest(c.t.Context(), asked); err != nil && response.StatusCode < 300 {
		return err
	}
	return openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
}

// expect makes a call, and demands a status and, in a refusal, some words.
func (c *controlPlane) expect(call string, code int, mention string, headers ...string) answer {
	c.t.Helper()
	got := c.send(call, headers...)
	if got.code != code || mention != "" && !strings.Contains(got.field("error"), mention) {
		c.t.Errorf("%s %q: got %d %s; want %d, and the words %q", call, headers, got.code, got.text, code, mention)
	}
	return got
}
