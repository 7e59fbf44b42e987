// Package kernel reports the datagrams that this machine's kernel has lost, for members, servers and agents alike. To the
// other side they look like losses in the network, so only this process can tell an operator where to look.
package kernel

import (
	"context"
	"log/slog"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/dial"
)

// logInterval is the least time between two log lines about one kind of loss.
const logInterval = 10 * time.Second

var (
	overflowsMetric = prometheus.NewDesc("tso_socket_overflows_total", "Datagrams that the kernel dropped because a socket was full.", nil, nil)
	unsentMetric    = prometheus.NewDesc("tso_datagrams_unsent_total", "Datagrams that the kernel refused to send, by its error.", []string{"error"}, nil)
)

// Meter returns how many datagrams have found the process's sockets full. It is a prometheus.Collector of all the losses.
type Meter func() (overflows uint64)

// Describe implements prometheus.Collector.
func (Meter) Describe(out chan<- *prometheus.Desc) {
	out <- overflowsMetric
	out <- unsentMetric
}

// Collect implements prometheus.Collector.
func (m Meter) Collect(out chan<- prometheus.Metric) {
	now := m.read()
	out <- prometheus.MustNewConstMetric(overflowsMetric, prometheus.CounterValue, float64(now.overflows))
	now.unsent[unix.EPERM] += 0 // The usual error has a series from the start, so that its first rise has a rate.
	for errno, count := range now.unsent {
		out <- prometheus.MustNewConstMetric(unsentMetric, prometheus.CounterValue, float64(count), unix.ErrnoName(errno))
	}
}

// Watch logs the losses until ctx ends.
func (m Meter) Watch(ctx context.Context, log *slog.Logger) {
	for logged := (losses{}); dial.Sleep(ctx, logInterval); {
		now := m.read()
		now.logSince(logged, log)
		logged = now
	}
}

type losses struct {
	overflows uint64
	unsent    map[syscall.Errno]uint64
}

func (m Meter) read() losses { return losses{m(), Unsent()} }

func (l losses) logSince(earlier losses, log *slog.Logger) {
	if l.overflows > earlier.overflows {
		log.Warn("the kernel dropped datagrams because a socket was full", "count", l.overflows-earlier.overflows)
	}
	for errno, count := range l.unsent {
		if count > earlier.unsent[errno] {
			log.Warn("the kernel refused to send datagrams", "count", count-earlier.unsent[errno], "error", unix.ErrnoName(errno))
		}
	}
}
