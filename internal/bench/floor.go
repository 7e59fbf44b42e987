package bench

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/ledgerline/tso/internal/echo"
	"github.com/ledgerline/tso/internal/history"
)

// Floor asks for the same load to be put on bare echoes, after the oracle has had it.
type Floor struct {
	InPlace bool     // Start them where the run's own servers were.
	At      []string // Or use these, which are running.
}

// compared are the figures that the floor has too.
var compared = []string{
	"unanswered", "answered_per_s", "wait_p50_ms", "wait_p99_ms", "wait_p999_ms", "messages_per_request",
	"client_cpu_us_per_request", "server_cpu_us_per_request", "server_rss_mib",
}

// Echo dials `tso echo` servers, and deals the tenants out among them.
func Echo(addresses []string) Dialer {
	return func(context.Context) (Client, error) {
		var c echoClient
		for _, address := range addresses {
			server, err := net.ResolveUDPAddr("udp", address)
			if err != nil {
				return nil, err
			}
			c.servers = append(c.servers, server.AddrPort())
		}
		var err error
		if c.Client, err = echo.NewClient(); err != nil {
			return nil, err
		}
		return c, nil
	}
}

type echoClient struct {
	*echo.Client
	servers []netip.AddrPort
}

func (c echoClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	number, err := c.Ask(ctx, c.servers[tenant%uint64(len(c.servers))])
	if err != nil {
		return 0, history.GaveUp, err
	}
	return number, history.Issued, nil
}

// measureFloor adds the floor's figures to the oracle's, if they are wanted. It ends the run's cluster.
func (r *run) measureFloor(ctx context.Context, result *Result) error {
	echoes := r.Floor.At
	if r.Floor.InPlace {
		if err := r.cluster.ReplaceWithEchoes(); err != nil {
			return err
		}
		for _, p := range r.cluster.Servers() {
			echoes = append(echoes, p.Address)
		}
	}
	if len(echoes) == 0 {
		return nil
	}
	r.log.printf("the same again, against the echo floor")
	again := &run{Config: Config{Workload: r.Workload, Warmup: r.Warmup, Duration: r.Duration}, log: r.log, cluster: r.cluster}
	floor, err := again.offer(ctx, Echo(echoes))
	if err == nil {
		err = floor.Verdict
	}
	if err != nil {
		return fmt.Errorf("the echo floor: %w", err)
	}
	result.Figures.compare("floor", floor.Figures)
	return nil
}

// compare adds another service's figures under its name, and how ours stand to them.
func (f *Figures) compare(name string, theirs Figures) {
	for _, figure := range theirs {
		if slices.Contains(compared, figure.Name) {
			f.add(name+"_"+figure.Name, figure.Value)
		}
	}
	for _, ratio := range [][2]string{
		{"answered", "answered_per_s"}, {"wait_p99", "wait_p99_ms"},
		{"client_cpu", "client_cpu_us_per_request"}, {"server_cpu", "server_cpu_us_per_request"},
	} {
		if base := theirs.Value(ratio[1]); base > 0 {
			f.addDecimal(ratio[0]+"_times_"+name, f.Value(ratio[1])/base)
		}
	}
	f.addDecimal("wait_p99_above_"+name+"_ms", f.Value("wait_p99_ms")-theirs.Value("wait_p99_ms"))
}
