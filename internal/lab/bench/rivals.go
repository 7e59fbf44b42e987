package bench

import (
	"context"
	"fmt"
	"slices"
)

// Rivals are the services that get the same load after the oracle, for comparison.
type Rivals struct {
	Echo   bool     // Bare echoes, started where the run's own servers were.
	EchoAt []string // The addresses of echoes that are already running, instead of Echo.
	PD     string   // The leader of a TiKV PD cluster.
}

// compared are the figures that a rival has too.
var compared = []string{
	"unanswered", "answered_per_s", "sustained_per_s", "wait_p50_ms", "wait_p90_ms", "wait_p99_ms", "wait_p999_ms", "messages_per_request",
	"client_cpu_us_per_request", "server_cpu_us_per_request", "server_rss_mib", "cross_zone_share", "relay_lag_p50_ms", "relay_lag_p99_ms",
}

// measureRivals runs the load against each rival, and adds the figures to the oracle's. It may stop the run's
// cluster.
func (r *run) measureRivals(ctx context.Context, result *Result) error {
	echoes := r.Rivals.EchoAt
	if r.Rivals.Echo {
		if err := r.cluster.ReplaceWithEchoes(); err != nil {
			return err
		}
		for _, p := range r.cluster.Servers() {
			echoes = append(echoes, p.Address)
		}
	}
	if len(echoes) > 0 {
		floor := &run{}
		if r.Rivals.Echo {
			floor.cluster, floor.Cluster = r.cluster, r.Cluster
		}
		if err := r.measureRival(ctx, result, "floor", floor, r.EchoDialer(echoes)); err != nil {
			return err
		}
	}
	if pd := r.Rivals.PD; pd != "" {
		return r.measureRival(ctx, result, "pd", &run{Config: Config{Scrape: pd}}, PD(pd))
	}
	return nil
}

func (r *run) measureRival(ctx context.Context, ours *Result, name string, rival *run, dial Dialer) error {
	r.log.printf("the same again, against %s", name)
	rival.Workload, rival.Warmup, rival.Duration, rival.log = r.Workload, r.Warmup, r.Duration, r.log
	theirs, err := rival.offer(ctx, dial)
	if err == nil {
		err = theirs.Verdict
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	ours.Figures.compare(name, theirs.Figures)
	return nil
}

// compare adds another service's figures under its name, and the ratios of the oracle's figures to them.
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
