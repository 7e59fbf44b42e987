package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// This file starts and stops what runs on the clients' machines: agents, and the load.

func (c *cluster) agentAddresses() (all []string) {
	for i := range c.agents {
		all = append(all, fmt.Sprint("127.0.0.1:", 7200+i))
	}
	return all
}

func (c *cluster) startAgents() {
	for _, m := range c.clients {
		m.agents = nil
		for _, address := range c.agentAddresses() {
			args := []string{c.tso(m), "agent", "--listen", address, "--store", addresses(c.members), "--zone", m.zone}
			if c.eastMembers != nil {
				args = append(args, "--cell", addresses(c.eastMembers))
			}
			m.agents = append(m.agents, c.launch(m, m.name+"-agents", nil, args...))
		}
	}
	c.note("started the agents of", c.clients, func(*machine) { c.agentsStopped = false })
}

func (c *cluster) killAgents() {
	c.note("kill the agents of", c.clients, func(*machine) { c.agentsStopped = true })
	for _, m := range c.clients {
		for _, p := range m.agents {
			p.end(syscall.SIGKILL)
			<-p.ended
		}
	}
}

func (c *cluster) startLoad() {
	c.startAgents()
	var outputs []*os.File
	for _, m := range c.clients {
		c.loads++
		config := loadConfig{
			Machine: m.name, Zone: m.zone, Origin: c.origin, Seed: c.Seed<<8 + uint64(c.loads),
			Store: strings.Split(addresses(c.members), ","), AllMembers: strings.Split(addresses(c.everMembers()), ","),
			Servers: strings.Split(addresses(c.servers), ","), Agents: c.agentAddresses(), Certificates: c.certificates(m),
			Tenants: c.groups * tenantsPerGroup, GoClients: c.goClients, RecordTo: filepath.Join(c.Dir, fmt.Sprintf("calls-%d.jsonl", c.loads)),
			OnlyUDP: c.onlyUDP, OlderAgents: m.older, Extra: c.extra,
		}
		if c.eastMembers != nil {
			config.East, config.EastServers = strings.Split(addresses(c.eastMembers), ","), strings.Split(addresses(c.eastServers), ",")
		}
		if c.careful {
			config.Careful, config.Cluster = true, c.status().Store.Cluster
		}
		r, w, err := os.Pipe()
		check(err)
		m.process = c.launch(m, m.name, w, c.program("outside"), "load", string(must(json.Marshal(config))))
		w.Close()
		outputs = append(outputs, r)
	}
	for _, r := range outputs {
		r.SetReadDeadline(time.Now().Add(30 * time.Second))
		_, err := bufio.NewReader(r).ReadString('\n')
		require(err == nil, "the load did not start: %v", err)
	}
	c.note("started the load of", c.clients, func(m *machine) { m.stopped, m.barred = false, false })
}

func (c *cluster) stopLoad(signal syscall.Signal) {
	c.logf("stop the load")
	for _, m := range c.clients {
		m.process.end(signal)
	}
	for _, m := range c.clients {
		<-m.process.ended
		c.expect(noCrash, m.process.ProcessState.Success(), "the clients of %s crashed; see %[1]s.log", m.name)
	}
	c.killAgents()
	for _, m := range c.clients {
		c.judgeWithheld(m.name + ".log")
		c.judgeWithheld(m.name + "-agents.log")
	}
}

// judgeWithheld reads a log for the backward timestamps that Go clients and agents keep from their callers.
func (c *cluster) judgeWithheld(logName string) {
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(c.Dir, logName))))) {
		if strings.Contains(line, "gave a backward timestamp") {
			c.expect(inOrder, false, "%s has %s", logName, strings.TrimSpace(line))
		}
	}
}

func (c *cluster) readCalls() {
	for _, path := range must(filepath.Glob(filepath.Join(c.Dir, "calls-*.jsonl"))) {
		for in := json.NewDecoder(bufio.NewReader(must(os.Open(path)))); ; {
			var one call
			if in.Decode(&one) != nil { // Only a load that has crashed leaves half a line.
				break
			}
			c.calls = append(c.calls, one)
		}
	}
}
