package cluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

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
	if err := p.Start(); err != nil {
		return nil, err
	}
	return p, p.WaitReady(ctx)
}

// Agents returns the agents, running or not. They are not among the Processes.
func (c *Cluster) Agents() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.agents)
}
