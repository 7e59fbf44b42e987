package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// HTTPConfig describes callers that ask a cluster for timestamps by HTTP, one request after another.
type HTTPConfig struct {
	Cluster  cluster.Config
	Callers  int
	Pause    time.Duration // The mean time between a caller's requests.
	Duration time.Duration // Of each kind of request.
	Progress io.Writer
}

// RunHTTP times three kinds of request: a health check, which is a bare HTTP round trip; a request to the tenant's
// primary, which waits for a round of renewals; and a request to another server, which forwards it.
func RunHTTP(ctx context.Context, config HTTPConfig) (found Figures, err error) {
	if err := errors.Join(
		require(config.Duration > 0, "duration", config.Duration, "more than 0"),
		require(config.Callers > 0, "callers", config.Callers, "at least 1"),
		require(config.Cluster.Servers > 1, "servers", config.Cluster.Servers, "at least 2"),
	); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout+3*config.Duration)
	defer cancel()
	log := logger{config.Progress, Now()}
	log.printf("starting %d store members and %d servers", config.Cluster.Members, config.Cluster.Servers)
	c, err := cluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	groups, err := giveEachServerAGroup(ctx, c)
	if err != nil {
		return nil, err
	}
	timestamps := func(server string, g cluster.Group) string {
		return fmt.Sprintf("http://%s/v1/tenants/%d/timestamps", server, g.Tenants[0])
	}
	for _, kind := range []struct {
		name, method string
		url          func(own, next cluster.Group) string
	}{
		{"bare", http.MethodGet, func(own, _ cluster.Group) string { return "http://" + own.Primary + "/healthz" }},
		{"primary", http.MethodPost, func(own, _ cluster.Group) string { return timestamps(own.Primary, own) }},
		{"forwarded", http.MethodPost, func(own, next cluster.Group) string { return timestamps(next.Primary, own) }},
	} {
		log.printf("%s requests for %v", kind.name, config.Duration)
		before, began := footprintOf(c.Members()), Now()
		waits, err := config.call(ctx, kind.method, func(caller int) string {
			return kind.url(groups[caller%len(groups)], groups[(caller+1)%len(groups)])
		})
		if err != nil {
			return nil, err
		}
		elapsed := (Now() - began).Seconds()
		found.add(kind.name+"_per_second", int(float64(len(waits))/elapsed))
		found.addWait(kind.name+"_p50", percentile(waits, 0.5))
		found.addWait(kind.name+"_p99", percentile(waits, 0.99))
		found.addDecimal(kind.name+"_member_cores", (footprintOf(c.Members()).cpu-before.cpu).Seconds()/elapsed/float64(len(c.Members())))
	}
	found.add("failovers", highest(c.Members(), "tso_failovers_total"))
	return found, nil
}

// giveEachServerAGroup makes as many groups as there are servers, each with one tenant, and keeps the balancer from moving them.
func giveEachServerAGroup(ctx context.Context, c *cluster.Cluster) ([]cluster.Group, error) {
	servers := len(c.Servers())
	if err := c.Init(ctx, servers, servers); err != nil {
		return nil, err
	}
	if _, err := c.Run(ctx, "balancer", "pause"); err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	return status.Groups, err
}

// call runs every caller for the Duration, each on a connection of its own, and returns their waits in order of length.
func (config HTTPConfig) call(ctx context.Context, method string, urlOf func(caller int) string) ([]time.Duration, error) {
	waits, errs := make([][]time.Duration, config.Callers), make([]error, config.Callers)
	end := Now() + config.Duration
	var callers sync.WaitGroup
	for i := range config.Callers {
		callers.Go(func() {
			client, url := &http.Client{Transport: &http.Transport{}}, urlOf(i)
			defer client.CloseIdleConnections()
			for errs[i] == nil && Now() < end {
				time.Sleep(rand.N(2*config.Pause + 1))
				began := Now()
				errs[i] = fetch(ctx, client, method, url)
				waits[i] = append(waits[i], Now()-began)
			}
		})
	}
	callers.Wait()
	all := slices.Concat(waits...)
	slices.Sort(all)
	return all, errors.Join(errs...)
}

func fetch(ctx context.Context, client *http.Client, method, url string) error {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return err
}
