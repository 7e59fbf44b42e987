package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const (
	maxDevCells = 4
	// devCellPorts is how far each cell's ports are from those of the one before.
	devCellPorts = 200
)

// devCellName returns the name of the cell with a number. The first is the one that has the tenants.
func devCellName(i int) string { return string(rune('a' + i)) }

// startDevCells starts the cells after the first, with groups and no tenants, and links them all. The caller closes those that it
// returns, even with an error.
func startDevCells(ctx context.Context, first *cluster.Cluster, options devOptions) (others []*cluster.Cluster, _ error) {
	for i := 1; i < options.cells; i++ {
		config := options.Config
		config.Dir = filepath.Join(first.Dir(), "cell-"+devCellName(i))
		for _, port := range []*int{&config.MemberPort, &config.ServerPort} {
			if *port != 0 {
				*port += i * devCellPorts
			}
		}
		c, err := startDevCluster(ctx, config)
		if err != nil {
			return others, err
		}
		others = append(others, c)
		if _, err := initIfEmpty(ctx, c, options.groups, 0); err != nil {
			return others, err
		}
	}
	return others, cluster.Link(ctx, append([]*cluster.Cluster{first}, others...), devCellName)
}

func closeDevCells(cells []*cluster.Cluster) (err error) {
	for _, c := range cells {
		err = errors.Join(err, c.Close())
	}
	return err
}

func printDevCellSuggestions(out io.Writer, first *cluster.Cluster, others []*cluster.Cluster) {
	if len(others) == 0 {
		return
	}
	reach := func(c *cluster.Cluster, storeFlag, tlsFlag string) string {
		flags := fmt.Sprintf(" %s %s", storeFlag, c.StoreFlag())
		if c.Credentials() != nil {
			flags += fmt.Sprintf(" %s %s", tlsFlag, c.Credentials().Dir())
		}
		return flags
	}
	tso, socket, cells := invokedAs(), filepath.Join(first.Dir(), "agent", "tso.sock"), ""
	for _, c := range others {
		cells += reach(c, "--cell", "--cell-tls")
	}
	fmt.Fprintf(out, "\nThat is cell %s. To move a tenant to cell %s, and see an agent follow it:\n\n", devCellName(0), devCellName(1))
	fmt.Fprintf(out, "  %s agent --listen unix:%s%s%s &\n", tso, socket, reach(first, "--store", "--tls"), cells)
	fmt.Fprintf(out, "  %s tenant transfer 3 --to %s\n", tso, devCellName(1))
	fmt.Fprintf(out, "  curl --unix-socket %s -X POST http://localhost/v1/tenants/3/timestamps\n", socket)
	fmt.Fprintf(out, "  %s tenant transfer 3 --to %s%s\n", tso, devCellName(0), reach(others[0], "--store", "--tls"))
}
