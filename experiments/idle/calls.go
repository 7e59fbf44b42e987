//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// firstCalls times one call to each of some idle servers, and then one to each of a few that have just been paused. A client
// learns a route only by asking, so each first call includes a redirect. The second shows what a call to an awake server takes.
func firstCalls(ctx context.Context, c *cluster.Cluster, calls, pauses int, gap time.Duration) {
	status, err := c.Status(ctx)
	check(err)
	fmt.Println(time.Now().UTC().Format(time.TimeOnly), "failovers so far:", status.FailoverCount)
	client, err := tso.Dial(ctx, c.Store(), tso.WithCertificates(c.Credentials().Dir()))
	check(err)
	defer client.Close()
	timeCall := func(g cluster.Group) time.Duration {
		began := time.Now()
		_, err := client.Next(ctx, tso.TenantID(g.Tenants[0]))
		check(err)
		return time.Since(began).Round(10 * time.Microsecond)
	}
	timeCall(status.Groups[0])
	asked := map[string]bool{status.Groups[0].Primary: true}
	var first, second, toUnknown, toKnown []time.Duration
	var known []cluster.Group
	pauseAndCall := func(g cluster.Group) time.Duration {
		status, err := c.Status(ctx) // Earlier failovers may have moved the group.
		check(err)
		time.Sleep(time.Second) // The command has taken CPU.
		c.Process(status.Group(g.ID).Primary).Pause()
		defer time.Sleep(gap)
		return timeCall(g)
	}
	for _, g := range status.Groups {
		if len(g.Tenants) == 0 || slices.ContainsFunc(g.Members, func(server string) bool { return asked[server] }) {
			continue
		}
		asked[g.Primary] = true
		switch {
		case len(first) < calls:
			first, second, known = append(first, timeCall(g)), append(second, timeCall(g)), append(known, g)
			time.Sleep(20 * time.Millisecond)
		case len(toUnknown) < pauses:
			toUnknown = append(toUnknown, pauseAndCall(g))
		}
	}
	time.Sleep(max(11*time.Second-time.Duration(pauses)*(gap+time.Second), 0)) // Until all are idle again.
	for _, g := range known[:min(pauses, len(known))] {
		toKnown = append(toKnown, pauseAndCall(g))
	}
	fmt.Printf("first calls: %s; second: %s\n", spread(first), spread(second))
	fmt.Printf("to a paused server that the client has never asked: %v; to one that it has: %v\n", toUnknown, toKnown)
	status, err = c.Status(ctx)
	check(err)
	fmt.Println("failovers in all:", status.FailoverCount)
	for _, member := range c.Members() {
		for line := range strings.Lines(member.Log()) {
			if _, why, begins := strings.Cut(line, "lease\" server="); begins {
				fmt.Print(line[len("time=2006-01-02T"):len("time=2006-01-02T15:04:05.000")], " ", why)
			}
		}
	}
}

func spread(waits []time.Duration) string {
	slices.Sort(waits)
	return fmt.Sprintf("median %v, longest %v", waits[len(waits)/2], waits[len(waits)-1])
}
