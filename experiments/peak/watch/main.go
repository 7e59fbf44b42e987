// Watch records what a machine does with its time, as a line of JSON for each second, until it is killed.
//
// A line has what each counter gained in that second: the machine's CPU, packets and disk; one process's CPU, and how long
// its threads waited for a core; and that process's metrics. It also has the machine's longest pause, and how far its
// clock is from another machine's, so that the logs of many machines can be put in one order.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"math"
	"os"
	"sync/atomic"
	"time"
)

// nap is how long the watcher sleeps at a time, to see how late it is woken.
const nap = 2 * time.Millisecond

// readings holds values by name.
type readings map[string]float64

func main() {
	pidFile := flag.String("pid-file", "", "a file with the IDs of the processes to watch, one to a line, which may change")
	metricsURL := flag.String("metrics", "", "the URL of that process's metrics, if it has any")
	certificates := flag.String("tls", "", "the directory with the certificates for -metrics")
	listen := flag.String("listen", "", "the UDP address at which to tell other watchers the time")
	reference := flag.String("reference", "", "the -listen of the watcher whose clock is the reference")
	flag.Parse()

	scrape, err := newScraper(*metricsURL, *certificates)
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(tellTime(*listen)) }()
	var longestPause atomic.Int64
	go notePauses(&longestPause)

	out, before := json.NewEncoder(os.Stdout), readings{}
	for {
		second := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(second))
		counters, line := readings{}, readings{"ended": float64(second.Unix())}
		line["pause_ms"] = time.Duration(longestPause.Swap(0)).Seconds() * 1000
		readMachine(counters)
		readProcess(*pidFile, counters, line)
		scrape(counters, line)
		compareClocks(*reference, line)
		for name, count := range counters {
			// A counter that has fallen is that of a new process.
			if last, known := before[name]; known && count > last {
				line[name] = count - last
			}
		}
		for name, value := range line {
			line[name] = math.Round(value*100) / 100
		}
		before = counters
		if err := out.Encode(line); err != nil {
			log.Fatal(err)
		}
	}
}

func notePauses(longest *atomic.Int64) {
	for last := time.Now(); ; {
		time.Sleep(nap)
		now := time.Now()
		longest.Store(max(longest.Load(), int64(now.Sub(last)-nap)))
		last = now
	}
}
