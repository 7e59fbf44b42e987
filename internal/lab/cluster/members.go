package cluster

import (
	"context"
	"slices"
)

// Outsiders returns the store processes that are not members: those that have not been added, or have been removed.
func (c *Cluster) Outsiders() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.outsiders)
}

// NewMember lays out a store process at a new address, whose --peers are the present members and itself. It is not
// started, and is an outsider until AddMember.
func (c *Cluster) NewMember() (*Process, error) {
	peers := c.StoreFlag()
	c.mu.Lock()
	defer c.mu.Unlock()
	p, err := c.layOutMember(len(c.members) + len(c.outsiders))
	if err != nil {
		return nil, err
	}
	c.addMemberFlags(p, peers+","+p.Address)
	p.cpus, c.outsiders = c.config.MemberCPUs, append(c.outsiders, p)
	return p, nil
}

// AddMember starts an outsider if it is not running, and runs `tso member add`.
func (c *Cluster) AddMember(ctx context.Context, p *Process) error {
	if !p.Running() {
		if err := p.Start(); err != nil {
			return err
		}
	}
	if _, err := c.Run(ctx, "member", "add", p.Address); err != nil {
		return err
	}
	c.reclassify(p, &c.outsiders, &c.members)
	return nil
}

// RemoveMember runs `tso member remove`, and leaves the process as it is.
func (c *Cluster) RemoveMember(ctx context.Context, p *Process) error {
	if _, err := c.Run(ctx, "member", "remove", p.Address); err != nil {
		return err
	}
	c.reclassify(p, &c.members, &c.outsiders)
	return nil
}

// ReplaceMember adds a member at a new address, then removes an old one and kills it.
func (c *Cluster) ReplaceMember(ctx context.Context, old *Process) error {
	newcomer, err := c.NewMember()
	if err == nil {
		err = c.AddMember(ctx, newcomer)
	}
	if err == nil {
		err = c.RemoveMember(ctx, old)
	}
	if err == nil {
		old.Kill()
	}
	return err
}

func (c *Cluster) reclassify(p *Process, from, to *[]*Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(*from, p); i >= 0 {
		*from, *to = slices.Delete(*from, i, i+1), append(*to, p)
	}
}
