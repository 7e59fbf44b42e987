// test/pdclient/late_test.go
package pdclient

import (
	"context"
	"slices"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// firstAnswer repeats a call at once until it is answered, and returns how long that took, or the last error at the limit.
func (r *rig) firstAnswer(client pd.Client, limit time.Duration) (time.Duration, error) {
	began, ctx := time.Now(), r.within(limit)
	for last := error(nil); ; time.Sleep(callPause) {
		err := r.ask(ctx, client, 0, 1)
		switch {
		case err == nil:
			return time.Since(began).Round(time.Millisecond), nil
		case ctx.Err() != nil && last != nil:
			return limit, last
		}
		last = err
	}
}

// owes fails the test unless tenant 1 is served within the promise, counted from now.
func (r *rig) owes(client pd.Client, after string) {
	r.t.Helper()
	switch took, err := r.firstAnswer(client, 2*promise); {
	case err != nil:
		r.t.Errorf("%v after %s, the client has still not been served: %v", took, after, err)
	case took > promise:
		r.t.Errorf("served only %v after %s", took, after)
	default:
		r.t.Logf("served %v after %s", took, after)
	}
}

// keepAsking calls for some time, whatever the answers.
func (r *rig) keepAsking(client pd.Client, length time.Duration) {
	for ctx := r.within(length); ctx.Err() == nil; time.Sleep(callPause) {
		_ = r.ask(ctx, client, 0, 1)
	}
}

// keepDialling repeats the constructor until it succeeds, as a supervisor would. The constructor gives up its lookups
// after 3 s, where by default it takes 100. The client is not closed, because Close panics in a broken one.
func (r *rig) keepDialling(addresses []string) <-chan pd.Client {
	made, ctx := make(chan pd.Client, 1), r.within(10*time.Minute)
	go func() {
		for ctx.Err() == nil {
			if client, err := pd.NewClientWithKeyspace(ctx, 1, addresses, pd.SecurityOption{}, safepd.Announce(), opt.WithMaxErrorRetry(3)); err == nil {
				made <- safepd.Wrap(ctx, client)
				return
			}
		}
	}()
	return made
}

// A database starts while its tenant cannot be served. The client that it gets must work afterwards.
func TestLateAClientThatStartsInAnOutageIsServedAfterIt(t *testing.T) {
	t.Parallel()
	const outage = 7 * time.Second
	for name, agent := range map[string]bool{"agent": true, "direct": false} {
		t.Run(name, func(t *testing.T) {
			r := startIdle(t, cluster.Config{Lease: time.Second})
			addresses := r.Store()
			if agent {
				addresses = []string{r.addAgent().Address}
			}
			for _, server := range r.Servers() {
				_, err := server.Terminate(r.within(patience))
				r.must(err)
			}
			made := r.keepDialling(addresses)
			time.Sleep(outage)
			r.restart(r.Servers()...)
			r.owes(<-made, "every process was up again")
		})
	}
	t.Run("before tso init", func(t *testing.T) {
		r := &rig{t: t}
		var err error
		r.Cluster, err = cluster.Start(r.within(patience), cluster.Config{Binary: binary, Lease: time.Second})
		r.must(err)
		t.Cleanup(func() { r.Close() })
		made := r.keepDialling(r.Store())
		time.Sleep(outage)
		r.must(r.Init(r.within(patience), groups, tenants))
		r.owes(<-made, "tso init")
	})
}

// longestGap returns the longest time for which any client under load goes without an answer, over some time from now.
func (r *rig) longestGap(length time.Duration) (longest time.Duration) {
	for began := time.Now(); time.Since(began) < length; time.Sleep(callPause) {
		longest = max(longest, time.Since(origin)-r.leastRecentlyServed())
	}
	return longest.Round(time.Millisecond)
}

// A majority of the members and one of the group's servers are within reach throughout. Servers are hidden, and the clients'
// member falls silent before their second lookup. The clients start over one period of their poll.
func TestLateServersAreHiddenAndThenTheMemberFallsSilent(t *testing.T) {
	t.Parallel()
	r := startIdle(t, cluster.Config{Network: true, Lease: 3 * time.Second})
	r.stagger = 3 * time.Second / time.Duration(len(r.served))
	r.load()
	time.Sleep(11 * time.Second) // The lookups of the clients' start are long past.
	member := r.clientsMember().Address
	r.Network().Cut([]string{cluster.Clients}, []string{r.primary(1).Address, r.primary(2).Address})
	time.AfterFunc(5500*time.Millisecond, func() { r.Network().Cut([]string{cluster.Clients}, []string{member}) })
	longest := r.longestGap(17 * time.Second)
	if t.Logf("the longest gap was %v", longest); longest > promise {
		t.Fail()
	}
}

// Four of six members and every server but one are within reach throughout. A server is hidden, then the clients' member,
// and then the member that they turn to, each just before a lookup. No server can mend this. The control is an agent.
func TestLateTwoMembersFallSilentInTurn(t *testing.T) {
	knownbug.OnlyOnRequest(t) // Whether a client is late depends on the phase of its poll.
	for name, agent := range map[string]bool{"direct": false, "agent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startIdle(t, cluster.Config{Network: true, Lease: 3 * time.Second, Members: 6})
			if agent {
				r.addAgent()
			}
			r.stagger = 3 * time.Second / time.Duration(len(r.served))
			r.load()
			time.Sleep(11 * time.Second)
			first := r.Store()[0]
			if !agent {
				first = r.clientsMember().Address
			}
			others := slices.DeleteFunc(slices.Sorted(slices.Values(r.Store())), func(a string) bool { return a == first })
			r.Network().Cut([]string{cluster.Clients}, []string{r.primary(1).Address})
			time.AfterFunc(2800*time.Millisecond, func() { r.Network().Cut([]string{cluster.Clients}, []string{first}) })
			time.AfterFunc(8500*time.Millisecond, func() { r.Network().Cut([]string{cluster.Clients}, others[:1]) })
			longest := r.longestGap(25 * time.Second)
			if t.Logf("the longest gap was %v", longest); longest > promise {
				t.Fail()
			}
		})
	}
}

// The database is quiet: it makes one call every 12 s. The first two calls after the cut may fail: one times out,
// and the next is cancelled when the client is given another server.
func TestLateAQuietCallerGetsRoundAHiddenPrimary(t *testing.T) {
	t.Parallel()
	r := startIdle(t, cluster.Config{Network: true, Lease: 3 * time.Second})
	client, primary := r.dial(1), r.primary(1)
	r.keepAsking(client, time.Second)
	time.Sleep(11 * time.Second)
	r.Network().Cut([]string{cluster.Clients}, []string{primary.Address})
	cut := time.Now()
	for call := range 3 {
		time.Sleep(time.Until(cut.Add(time.Duration(call) * 12 * time.Second)))
		ctx, cancel := context.WithTimeout(context.Background(), promise)
		if err := r.ask(ctx, client, 0, 1); err != nil && call > 1 {
			t.Errorf("a call %d s after the primary was hidden failed: %v", 12*call, err)
		}
		cancel()
	}
}

// The member falls silent just before the clients' first lookup, while it holds none of their polls.
func TestLateAMemberFallsSilentSoonAfterAServerIsLost(t *testing.T) {
	knownbug.OnlyOnRequest(t) // Whether a client is late depends on the phase of its poll.
	for _, after := range []time.Duration{2800 * time.Millisecond, 3100 * time.Millisecond, 3400 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			r := startIdle(t, cluster.Config{Network: true, Lease: 500 * time.Millisecond})
			r.stagger = 3 * time.Second / time.Duration(len(r.served))
			r.load()
			time.Sleep(11 * time.Second)
			member, server := r.clientsMember().Address, r.primary(1).Address
			r.Network().Cut([]string{server}, r.Network().Others(server))
			time.AfterFunc(after, func() { r.Network().Cut([]string{cluster.Clients}, []string{member}) })
			longest := r.longestGap(17 * time.Second)
			if t.Logf("the longest gap was %v", longest); longest > promise {
				t.Fail()
			}
		})
	}
}
