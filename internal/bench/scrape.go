package bench

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const scrapeTimeout = 10 * time.Second

// scrape reads a Go process's own account of itself from its Prometheus metrics. What it does not tell is zero.
func scrape(address string) (f footprint, allocations float64) {
	response, err := (&http.Client{Timeout: scrapeTimeout}).Get("http://" + address + "/metrics")
	if err != nil {
		return f, 0
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		switch value, _ := strconv.ParseFloat(text, 64); name {
		case "process_cpu_seconds_total":
			f.cpu = time.Duration(value * float64(time.Second))
		case "process_resident_memory_bytes":
			f.rss = int64(value)
		case "go_memstats_mallocs_total":
			allocations = value
		}
	}
	return f, allocations
}
