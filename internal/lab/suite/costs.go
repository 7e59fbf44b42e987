package main

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/lab/queue"
)

const timesPath = "internal/lab/suite/times.txt"

// recordedTimes only orders the queue, so a line that is stale or missing costs nothing but time.
//
//go:embed times.txt
var recordedTimes string

//go:embed cores.txt
var declaredShares string

const (
	// unknownTime is expected of a job that is not recorded. It is long, so that a new test does not start last.
	unknownTime = time.Minute
	// shortScenario is expected of a scenario that is not recorded. Thousands take less, and are left out.
	shortScenario = 5 * time.Second
)

// share is what a job gets: cores, and a value for -test.parallel.
type share struct{ cores, parallel int }

// These are the shares of the jobs that cores.txt does not name.
var (
	clusterShare  = share{cores: 2, parallel: 1} // A cluster keeps about one core busy under the race detector.
	packageShare  = share{cores: 2, parallel: 4}
	scenarioShare = share{cores: 1, parallel: 1}
)

func isScenario(name string) bool { return strings.HasPrefix(name, "scenarios") }

func (s *suite) expected(name string) time.Duration {
	if took, found := s.times[name]; found {
		return took
	}
	if isScenario(name) {
		return shortScenario
	}
	return unknownTime
}

func formatTimes(entries []entry) string {
	var lines []string
	for _, e := range entries {
		if e.stage() != "build" && (!isScenario(e.name) || e.Took > shortScenario) {
			lines = append(lines, fmt.Sprintf("%s\t%v\n", e.name, e.Took.Round(time.Second)))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func parseTimes(text string) (map[string]time.Duration, error) {
	times := map[string]time.Duration{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "\t")
		took, err := time.ParseDuration(value)
		if err != nil {
			return nil, fmt.Errorf("times.txt: %q is not a name, a tab and a duration", line)
		}
		times[name] = took
	}
	return times, nil
}

var shareLine = regexp.MustCompile(`^(all|[1-9]\d*) ([1-9]\d*) (\S+(?: \S+)?)$`)

func parseShares(text string) (map[string]share, error) {
	shares := map[string]share{}
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		line = strings.Join(strings.Fields(line), " ")
		if line == "" {
			continue
		}
		match := shareLine.FindStringSubmatch(line)
		if match == nil {
			return nil, fmt.Errorf("cores.txt: %q is not CORES PARALLEL PACKAGE [TEST]", line)
		}
		declared := share{cores: queue.AllCores}
		if match[1] != "all" {
			declared.cores, _ = strconv.Atoi(match[1])
		}
		declared.parallel, _ = strconv.Atoi(match[2])
		shares[match[3]] = declared
	}
	return shares, nil
}
