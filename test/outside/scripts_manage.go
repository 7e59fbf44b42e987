package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file is a control plane that manages tenants through `tso agent --manage`, written from admin.md and openapi.yaml alone.

// A manager calls an agent beside the operator. Its changes are recorded as commands, and judged like those.
type manager struct {
	*cluster
	web *http.Client
}

func (c *cluster) startManager() manager {
	const socket = "/run/manage/tso.sock"
	agent := c.tsoCommand("agent", "--manage", "--listen", "unix:"+socket)
	agent.Stderr = must(os.Create(filepath.Join(c.Dir, "manager.log")))
	check(agent.Start()) // It ends with the run.
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	m := manager{c, &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DialContext: dial}}}
	require(until(promisedWait, func() bool { return m.send("GET", "/readyz", "").code == 200 }), "the agent that manages did not start")
	return m
}

// A reply has the code 0 if there was none.
type reply struct {
	code  int
	text  string
	Bound uint64 `json:",string"`
	Limit struct{ Requests uint64 }
}

func (m manager) send(verb, path, body string) (r reply) {
	request := must(http.NewRequest(verb, "http://localhost"+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := m.web.Do(request)
	if err != nil {
		return reply{text: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	json.Unmarshal(text, &r)
	r.code, r.text = response.StatusCode, strings.TrimSpace(string(text))
	return r
}

// change makes the call that stands for a command, and expects a status. Any other, even 503, breaks the promise, so
// no fault may last for the 25 s in which the agent keeps trying.
func (m manager) change(order command, verb, path, body string, want int) (held bool) {
	path = fmt.Sprint("/v1/tenants/", order.tenant, path)
	order.args, order.sent = []string{"agent --manage:", verb, path, body}, m.now()
	got := m.send(verb, path, body)
	order.done, order.confirmed, order.bound = m.now(), got.code/100 == 2, got.Bound
	held = got.code == want && (verb != "DELETE" || got.Bound != 0)
	m.logf("    %s %s %s, given at %.3f: %d %s", verb, path, body, order.sent.Seconds(), got.code, got.text)
	m.expect(agentManages, held, "%s %s %s gives %d %s; want %d", verb, path, body, got.code, got.text, want)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.commands = append(m.commands, order)
	return held
}

// shows expects the description of a tenant to reflect the change that has just been confirmed.
func (m manager) shows(tenant uint64, code int, requests uint64) (held bool) {
	got := m.send("GET", fmt.Sprint("/v1/tenants/", tenant), "")
	held = got.code == code && got.Limit.Requests == requests
	m.expect(agentManages, held, "tenant %d is shown as %d %s; want %d, and a limit of %d", tenant, got.code, got.text, code, requests)
	return held
}

// renew takes a tenant that exists through every call, and stops at the first that goes wrong.
func (m manager) renew(tenant uint64) (held bool) {
	some := rand.IntN(100_000)
	requests, leap := uint64(100_000+some), m.leap(tenant)
	return m.change(limit(tenant, some), "PUT", "/limit", fmt.Sprintf(`{"requests": %d}`, requests), 200) && m.shows(tenant, 200, requests) &&
		m.change(leap, "POST", "/advance", fmt.Sprintf(`{"to": "%d"}`, leap.above), 200) && linger() &&
		m.change(remove(tenant), "DELETE", "", "", 200) && m.shows(tenant, 404, 0) && linger() &&
		m.change(create(tenant, 0), "PUT", "", "", 201) && m.shows(tenant, 200, 0) &&
		m.change(create(tenant, 0), "PUT", "", "", 200) && linger()
}

// linger gives the load time to ask for a tenant between two changes.
func linger() bool { sleep(0.1); return true }

// A control plane keeps changing tenants through an agent, while each kind of fault strikes the store's leader and a
// primary. Then a member that the agent was given is replaced, and everything loses power.
func agentManagesTenants(c *cluster) {
	m := c.startManager()
	var managing sync.WaitGroup
	var over atomic.Bool
	for tenant := uint64(kept); tenant < kept+keptSize-1; tenant++ {
		managing.Go(func() {
			for !over.Load() && m.renew(tenant) {
			}
		})
	}
	for _, f := range faults {
		end := f.begin(c, []*machine{c.store()[0], c.primary()})
		sleep(1.5)
		end()
		c.recuperate()
	}
	leader := c.store()[0]
	c.replaceInOneCommand(leader, c.spares[0], "", func() {})
	c.kill(leader)
	sleep(3)
	c.blackout(c.nodes()...)
	c.recuperate()
	sleep(2)
	over.Store(true)
	managing.Wait()
}
