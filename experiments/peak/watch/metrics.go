package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// scrapeTimeout keeps a paused process from costing the watcher a second.
const scrapeTimeout = 400 * time.Millisecond

// metric says how one of a process's metrics is recorded.
type metric struct {
	name  string
	scale float64
	gauge bool
}

var metrics = map[string]metric{
	"tso_datagram_requests_total":                {"requests", 1, false},
	"tso_datagrams_total":                        {"datagrams", 1, false},
	"tso_server_forwarded_total":                 {"forwarded", 1, false},
	"tso_handshakes_total":                       {"handshakes", 1, false},
	"tso_store_revision":                         {"entries", 1, false},
	"tso_shed_total":                             {"shed", 1, false},
	"tso_socket_overflows_total":                 {"overflows", 1, false},
	"tso_server_parked_seconds_sum":              {"parked_ms", 1000, false},
	"tso_server_parked_seconds_count":            {"parked", 1, false},
	`tso_server_parked_seconds_bucket{le="0.1"}`: {"parked_within_100ms", 1, false},
	"tso_store_save_seconds":                     {"save_ms", 1000, true},
	"tso_store_gathered_rounds_total":            {"gathered", 1, false},
	`tso_servers{state="alive"}`:                 {"alive", 1, true},
	"tso_store_leader":                           {"leader", 1, true},
	"tso_server_primaries":                       {"primaries", 1, true},
	"tso_server_lease_seconds":                   {"lease_ms", 1000, true},
	"tso_longest_step_seconds":                   {"step_ms", 1000, true},
}

// newScraper returns a function that reads a process's metrics. It reads nothing while the process is down.
func newScraper(url, certificates string) (func(counters, gauges readings), error) {
	if url == "" {
		return func(_, _ readings) {}, nil
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(certificates, "tls.crt"), filepath.Join(certificates, "tls.key"))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(certificates, "ca.crt"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: config, DisableCompression: true}}
	return func(counters, gauges readings) {
		response, err := client.Get(url)
		if err != nil {
			return
		}
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			name, value, _ := strings.Cut(lines.Text(), " ")
			switch m, wanted := metrics[name]; {
			case wanted && m.gauge:
				gauges[m.name] = row{value}.sum(0) * m.scale
			case wanted:
				counters[m.name] = row{value}.sum(0) * m.scale
			}
		}
	}, nil
}
