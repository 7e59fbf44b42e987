// Stampede loads a cluster through one protocol, with many connections that all start at once and never back off.
// It is the load behind journal/decisions/admission.md; run.sh gives it a cluster, and secure.sh one under TLS.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var tenants = flag.Uint64("tenants", 1000, "each client asks for one of 1 to this")

// counts are the totals over all clients.
type counts struct {
	issued, other, broken atomic.Int64
	answered              atomic.Int64 // Clients that have had a timestamp, or at a member a redirect.
	last                  atomic.Int64 // When the last of those clients got its first useful answer, in ms.
}

// client is one connection's worth of load.
type client struct {
	*counts
	began  time.Time
	to     []string
	tenant uint64
	once   sync.Once
}

// got counts an answer.
func (c *client) got(useful bool) {
	if !useful {
		c.other.Add(1)
		return
	}
	c.issued.Add(1)
	c.once.Do(func() {
		c.answered.Add(1)
		c.last.Store(time.Since(c.began).Milliseconds())
	})
}

func (c *client) address() string { return c.to[rand.IntN(len(c.to))] }

func main() {
	protocol := flag.String("protocol", "library", "library, datagrams, stream, unary, pd, http or http-new")
	to := flag.String("to", "", "the addresses to load; for the library, the store's")
	clients := flag.Int("clients", 4000, "each has a connection of its own")
	duration := flag.Duration("for", 10*time.Second, "how long")
	flag.Parse()
	converse := protocols[*protocol]
	if converse == nil {
		flag.Usage()
		os.Exit(2)
	}

	t, began := new(counts), time.Now()
	for range *clients {
		c := &client{counts: t, began: began, to: strings.Split(*to, ","), tenant: 1 + rand.Uint64N(*tenants)}
		go func() {
			for {
				_ = converse(context.Background(), c)
				t.broken.Add(1)
				time.Sleep(50 * time.Millisecond)
			}
		}()
	}
	time.Sleep(*duration)
	fmt.Printf("served/s %.0f  refused/s %.0f  broken %d  unserved %d  last-served-ms %d\n",
		float64(t.issued.Load())/duration.Seconds(), float64(t.other.Load())/duration.Seconds(),
		t.broken.Load(), int64(*clients)-t.answered.Load(), t.last.Load())
}
