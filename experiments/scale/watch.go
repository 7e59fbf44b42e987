//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// window is a stretch of time, from when it was made until now.
type window struct {
	began time.Time
	own   time.Duration
	used  map[*cluster.Process]time.Duration
}

func watch() *window {
	w := &window{used: map[*cluster.Process]time.Duration{}}
	if fleet != nil {
		for _, p := range fleet.Processes() {
			w.used[p] = p.CPUTime()
		}
	}
	w.own, _ = cluster.OwnUsage()
	w.began = time.Now()
	return w
}

func (w *window) after(d time.Duration) *window {
	time.Sleep(time.Until(w.began.Add(d)))
	return w
}

// cpu gives the cores that have been used.
func (w *window) cpu() string {
	end := watch()
	seconds := end.began.Sub(w.began).Seconds()
	var members, most, all time.Duration
	for p, before := range w.used {
		used := end.used[p] - before
		all += used
		if p.DataDir != "" {
			members, most = members+used, max(most, used)
		}
	}
	return fmt.Sprintf("cores: servers %.1f, members %.2f (most %.2f), callers %.1f",
		(all-members).Seconds()/seconds, members.Seconds()/seconds, most.Seconds()/seconds, (end.own-w.own).Seconds()/seconds)
}

var logLine = regexp.MustCompile(`^time=(\S+) .*?msg="?([^"=]{1,24})`)

var reason = regexp.MustCompile(`failover begins.* why="(?:it is|it|its) (\w+)`)

// logged returns when each message was logged, in order.
func (w *window) logged() map[string][]time.Duration {
	times := map[string][]time.Duration{}
	for _, p := range fleet.Processes() {
		for _, line := range slices.Backward(strings.Split(p.Log(), "\n")) {
			parts := logLine.FindStringSubmatch(line)
			if parts == nil {
				continue
			}
			at, _ := time.Parse(time.RFC3339Nano, parts[1])
			if at.Before(w.began.Add(-time.Millisecond)) {
				break
			}
			if why := reason.FindStringSubmatch(line); why != nil {
				parts[2] += ": " + why[1]
			}
			times[parts[2]] = append(times[parts[2]], at.Sub(w.began))
		}
	}
	for _, list := range times {
		slices.Sort(list)
	}
	return times
}

// timeline gives the times of the messages that contain each of some words.
func (w *window) timeline(words ...string) string {
	var parts []string
	logged := w.logged()
	for _, word := range words {
		var times []time.Duration
		for message, list := range logged {
			if strings.Contains(message, word) {
				times = append(times, list...)
			}
		}
		if times != nil {
			parts = append(parts, fmt.Sprintf("%s %d..%d(%d)", word, slices.Min(times).Milliseconds(), slices.Max(times).Milliseconds(), len(times)))
		}
	}
	return strings.Join(parts, ", ")
}

// failovers also tells those of servers that keep stalling, that serve badly, or whose round trips are long.
func (w *window) failovers() string {
	return w.timeline("begins", ": keeps", ": serves", ": round", "done", "primary", "a leader")
}

// commonest gives the n messages that have been logged most often.
func (w *window) commonest(n int) string {
	logged := w.logged()
	messages := slices.SortedFunc(maps.Keys(logged), func(a, b string) int { return cmp.Compare(len(logged[b]), len(logged[a])) })
	return w.timeline(messages[:min(n, len(messages))]...)
}

func profilerOf(process int) string { return fmt.Sprint("127.0.0.1:", 3000+process) }

// profile returns where some processes' CPU goes in the next seconds, as shares that include the functions' callees.
func profile(processes []*cluster.Process, lasts time.Duration) (summary string) {
	args := []string{"tool", "pprof", "-top", "-cum", "-nodecount=400", "-symbolize=none"}
	for _, p := range processes {
		args = append(args, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", profilerOf(slices.Index(fleet.Processes(), p)), lasts.Seconds()))
	}
	command := exec.Command("go", args...)
	command.Env = append(command.Environ(), "PPROF_TMPDIR="+fleet.Dir())
	table, _ := command.Output() // Without Go's tools there is no summary.
	left, previous := *functions, ""
	for line := range strings.Lines(string(table)) {
		f := strings.Fields(line)
		if len(f) < 6 || !strings.HasSuffix(f[4], "%") || f[4] == "cum%" || left == 0 {
			continue
		}
		share, _, _ := strings.Cut(f[4], ".")
		if share != previous { // Most functions with the same share only call each other.
			name := regexp.MustCompile(`\.func[\d.]+|\[.*`).ReplaceAllString(f[5], "")
			summary, left, previous = summary+fmt.Sprintf(" %s %s", name[strings.LastIndex(name, ".")+1:], share), left-1, share
		}
	}
	return summary
}
