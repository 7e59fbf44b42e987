package cluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/auth/trust"
)

// NewAgent lays out a `tso agent` with further flags, but does not start it. To Cluster.Network an agent is one of the
// Clients. In a secure cluster it has a client's certificate of its own.
func (c *Cluster) NewAgent(flags ...string) (*Process, error) {
	store := c.StoreFlag()
	c.mu.Lock()
	defer c.mu.Unlock()
	address, err := c.ports.take(0, 0)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("agent-%d", len(c.agents)+1)
	p := &Process{
		Name: name, Address: address, LogPath: filepath.Join(c.config.Dir, name+".log"),
		Args: []string{"agent", "--listen", address, "--store", store}, Env: c.environment(), Binary: c.config.Binary,
	}
	p.Env = append(p.Env, "TSO_TRUST_LOCAL_USERS=true") // Older builds would refuse the flag.
	if c.config.Secure {
		dir, err := c.Certify(trust.Identity{Role: trust.Client, Name: name})
		if err != nil {
			return nil, err
		}
		p.Args = append(p.Args, "--tls", dir)
	}
	p.Args = append(p.Args, flags...)
	c.agents = append(c.agents, p)
	return p, nil
}

// AddAgent starts an agent, and waits until it is ready. That takes a cluster with groups.
func (c *Cluster) AddAgent(ctx context.Context, flags ...string) (*Process, error) {
	p, err := c.NewAgent(flags...)
	if err != nil {
		return nil, err
	}
	return p, p.startAndWait(ctx)
}

// AddSocketAgent is AddAgent for one that listens on a Unix socket. Its Address is unix:PATH.
func (c *Cluster) AddSocketAgent(ctx context.Context, flags ...string) (*Process, error) {
	p, err := c.NewAgent(flags...)
	if err != nil {
		return nil, err
	}
	p.Address = "unix:" + filepath.Join(c.config.Dir, "sockets", p.Name)
	p.Args[slices.Index(p.Args, "--listen")+1] = p.Address
	return p, p.startAndWait(ctx)
}

func (p *Process) startAndWait(ctx context.Context) error {
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitReady(ctx)
}

// DialAgent connects to a host:port, or to unix:PATH.
func DialAgent(ctx context.Context, address string) (net.Conn, error) {
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// plainHTTP returns a client that reaches the process without TLS, and the origin of its URLs.
func (p *Process) plainHTTP() (*http.Client, string) {
	if !strings.HasPrefix(p.Address, "unix:") {
		return http.DefaultClient, "http://" + p.Address
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return DialAgent(ctx, p.Address) }
	return &http.Client{Transport: &http.Transport{DialContext: dial}}, "http://localhost"
}

// Agents returns the agents, running or not. They are not among the Processes.
func (c *Cluster) Agents() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.agents)
}

// CheckAgents returns an error if an agent has logged a backward timestamp. It withholds those, so no history shows them.
func (c *Cluster) CheckAgents() error {
	for _, agent := range c.Agents() {
		for line := range strings.Lines(agent.Log()) {
			if strings.Contains(line, "gave a backward timestamp") {
				return fmt.Errorf("backward timestamp: %v logged %s", agent, line)
			}
		}
	}
	return nil
}
