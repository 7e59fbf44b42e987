package api

import (
	"log/slog"
	"net"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

const (
	maxScrapes = 8
	// maxScrapers is the most connections of ServeMetrics, so that strangers cannot use up the process's files.
	maxScrapers = 64
)

func metricsHandler(metrics []prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(append(slices.Clip(metrics), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

// ServeMetrics serves /metrics and nothing else, to anybody, until the server that it returns is closed.
func ServeMetrics(listener net.Listener, metrics []prometheus.Collector, log *slog.Logger) *http.Server {
	mux := http.NewServeMux()
	mux.Handle(metricsRoute, metricsHandler(metrics))
	server := limitedHTTPServer(mux, log)
	go server.Serve(netutil.LimitListener(listener, maxScrapers))
	return server
}
