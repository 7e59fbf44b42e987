package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// tickMillis is the unit of CPU time in /proc.
const tickMillis = 10

// row is the words of a line in /proc.
type row []string

// rows returns the lines of a file, or none if it cannot be read, as when its process has ended.
func rows(path string) (all []row) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 0 {
			all = append(all, words)
		}
	}
	return all
}

// sum adds up some columns. One that is no number counts as 0.
func (r row) sum(columns ...int) (total float64) {
	for _, column := range columns {
		if column < len(r) {
			value, _ := strconv.ParseFloat(r[column], 64)
			total += value
		}
	}
	return total
}

func readMachine(counters readings) {
	for _, r := range rows("/proc/stat") {
		if r[0] == "cpu" {
			counters["busy_ms"] = r.sum(1, 2, 3, 6, 7) * tickMillis
			counters["idle_ms"] = r.sum(4) * tickMillis
			counters["disk_ms"] = r.sum(5) * tickMillis
			counters["stolen_ms"] = r.sum(8) * tickMillis
		}
	}
	for _, r := range rows("/proc/net/snmp") {
		if r[0] == "Tcp:" {
			counters["tcp_resent"] += r.sum(12)
		}
		if r[0] == "Udp:" {
			counters["udp_dropped"] += r.sum(5, 6)
			counters["udp_in"] += r.sum(1)
		}
	}
	for _, r := range rows("/proc/net/dev") {
		counters["link_dropped"] += r.sum(4, 12)
		counters["in "+r[0]], counters["out "+r[0]] = r.sum(2), r.sum(10)
		counters["bytes in "+r[0]], counters["bytes out "+r[0]] = r.sum(1), r.sum(9)
	}
}

func readProcess(pidFile string, counters, gauges readings) {
	for _, pid := range rows(pidFile) {
		dir := "/proc/" + pid[0]
		for _, r := range rows(dir + "/stat") {
			counters["user_ms"] += r.sum(13) * tickMillis
			counters["kernel_ms"] += r.sum(14) * tickMillis
			gauges["resident_mib"] += r.sum(23) * float64(os.Getpagesize()) / (1 << 20)
		}
		threads, _ := filepath.Glob(dir + "/task/*/schedstat")
		for _, thread := range threads {
			for _, r := range rows(thread) {
				counters["runnable_ms"] += r.sum(1) / 1e6
			}
		}
	}
}
