package cluster

import (
	"context"
	"os"
	"slices"
)

// MaxMembers is the size of the largest store.
const MaxMembers = 6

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

// RemoveMember runs `tso member remove`, and leaves the process as it is. A member that is not running cannot save its
// removal, so RemoveMember destroys that member's disk, and declares so.
func (c *Cluster) RemoveMember(ctx context.Context, p *Process) error {
	command := []string{"member", "remove", p.Address}
	if !p.Running() {
		if err := os.RemoveAll(p.DataDir); err != nil {
			return err
		}
		command = append(command, "--destroyed", p.Address)
	}
	if _, err := c.Run(ctx, command...); err != nil {
		return err
	}
	c.reclassify(p, &c.members, &c.outsiders)
	return nil
}

// ReplaceMember starts a process at a new address, runs `tso member replace`, and kills the old member.
func (c *Cluster) ReplaceMember(ctx context.Context, old *Process) error {
	newcomer, err := c.NewMember()
	if err != nil {
		return err
	}
	if err := newcomer.Start(); err != nil {
		return err
	}
	if _, err := c.Run(ctx, "member", "replace", old.Address, newcomer.Address); err != nil {
		return err
	}
	c.reclassify(newcomer, &c.outsiders, &c.members)
	c.reclassify(old, &c.members, &c.outsiders)
	old.Kill()
	return nil
}

func (c *Cluster) reclassify(p *Process, from, to *[]*Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(*from, p); i >= 0 {
		*from, *to = slices.Delete(*from, i, i+1), append(*to, p)
	}
}
