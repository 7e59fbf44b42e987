package bench

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const scrapeTimeout = 10 * time.Second

// scrape reads a Go process's usage from its Prometheus metrics. A metric that is missing reads as zero.
func scrape(address string) (f footprint, allocations float64) {
	m := metricsOf(address)
	return footprint{cpu: seconds(m["process_cpu_seconds_total"]), rss: int64(m["process_resident_memory_bytes"])}, m["go_memstats_mallocs_total"]
}

// metricsOf returns a process's Prometheus metrics, or none if it does not answer.
func metricsOf(address string) map[string]float64 {
	return metricsAt(nil, "http://"+address)
}

func metricsAt(transport http.RoundTripper, origin string) map[string]float64 {
	response, err := (&http.Client{Transport: transport, Timeout: scrapeTimeout}).Get(origin + "/metrics")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics := map[string]float64{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		metrics[name], _ = strconv.ParseFloat(text, 64)
	}
	return metrics
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
