package cluster

// ReplaceWithEchoes kills every process, and runs `tso echo` in each server's
// place: at its address, and on its CPUs. They are the cluster's Servers from then on.
func (c *Cluster) ReplaceWithEchoes() error {
	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Servers() {
		p.Args = append([]string{"echo"}, p.Args[1:3]...) // Keep the server's --listen flag.
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}
