package cluster

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
)

// Link tells each of some clusters that the others are cells, under the names for their places in the list. It returns once each
// knows that the others trust it.
func Link(ctx context.Context, cells []*Cluster, name func(int) string) error {
	var failed error
	err := poll(ctx, func() (waiting error) {
		for _, c := range cells {
			for i, other := range cells {
				if other == c {
					continue
				}
				said, err := c.Run(ctx, other.addCommand(name(i))...)
				if err != nil {
					failed = err
					return nil
				}
				if strings.Contains(said, `"linked":false`) {
					waiting = errors.New("a cell does not trust another yet")
				}
			}
		}
		return waiting
	})
	return errors.Join(failed, err)
}

func (c *Cluster) addCommand(name string) []string {
	args := []string{"cell", "add", name, c.StoreFlag(), "--json"}
	if c.Credentials() != nil {
		args = append(args, "--authority", filepath.Join(c.Credentials().Dir(), "ca.crt"))
	}
	return args
}
