package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// The offered rate rises until the answered rate is below keptUp of it for two steps in a row. The search runs
	// twice: in long steps, and then in short steps from the best rate so far.
	firstRate  = 50_000
	longStep   = 1.5
	shortStep  = 1.05
	stepLength = 500 * time.Millisecond
	keptUp     = 0.93

	// recovered is the longest wait that shows no sign of queueing or retries.
	recovered = 10 * time.Millisecond
)

// newFlooderForBusiest returns a flooder for the tenants of the server with the most primaries, and the number of
// those primaries.
func (l *limit) newFlooderForBusiest(ctx context.Context) (h *flooder, primaries int, err error) {
	if l.cluster == nil {
		return nil, 0, errors.New("this measurement needs a cluster of its own")
	}
	if _, err := l.cluster.Run(ctx, "balancer", "pause"); err != nil {
		return nil, 0, err
	}
	status, err := l.cluster.Status(ctx)
	if err != nil {
		return nil, 0, err
	}
	target, groups := busiest(status), map[uint64]uint64{}
	for _, group := range status.Groups {
		if group.Primary == target.Address {
			for _, tenant := range group.Tenants {
				groups[tenant] = group.ID
			}
		}
	}
	tickets, err := newTicketCache(ctx, l.Store, l.Credentials)
	if err != nil {
		return nil, 0, err
	}
	h, err = newFlooder(target.Address, groups, tickets)
	return h, target.Primaries, err
}

// capacity returns the highest rate at which a server answers, and all the answers received during the search.
func (l *limit) capacity(ctx context.Context, h *flooder) (best float64, answers []history.Call, err error) {
	defer deferCollection()()
	for _, step := range []float64{longStep, shortStep} {
		for rate, behind := max(best*step, firstRate), 0; behind < 2; rate *= step {
			s, err := h.run(ctx, rate, stepLength)
			if err != nil {
				return 0, nil, err
			}
			served := s.served()
			l.log.printf("%8.0f offered a second  %8.0f answered", s.perSecond(s.sent), served)
			best, answers = max(best, served), append(answers, s.answers...)
			behind++
			if served >= keptUp*rate {
				behind = 0
			}
		}
	}
	return best, answers, nil
}

// saturation finds a server's capacity, and then that of an echo in its place.
func saturation(ctx context.Context, l *limit) error {
	h, _, err := l.newFlooderForBusiest(ctx)
	if err != nil {
		return err
	}
	ours, answers, err := l.capacity(ctx, h)
	if err != nil {
		return err
	}
	l.calls, h.echo = answers, true
	l.log.printf("the same again, against the echo baseline")
	if err := l.cluster.ReplaceWithEchoes(); err != nil {
		return err
	}
	floor, answers, err := l.capacity(ctx, h)
	if err != nil {
		return err
	}
	if violation := history.Check(answers); violation != nil {
		return fmt.Errorf("the echo baseline: %w", violation)
	}
	l.found.add("capacity_per_s", int(ours))
	l.found.add("floor_capacity_per_s", int(floor))
	l.found.addDecimal("capacity_times_floor", ours/max(floor, 1))
	return nil
}

// overload offers a server twice its capacity, for all its tenants or for one, while
// the ordinary load goes on for the tenants that it has.
func overload(ctx context.Context, l *limit, oneTenant bool) error {
	h, primaries, err := l.newFlooderForBusiest(ctx)
	if err != nil {
		return err
	}
	capacity, answers, err := l.capacity(ctx, h)
	if err != nil {
		return err
	}
	w := l.Workload
	w.Tenants = nil
	for _, request := range h.requests[min(1, len(h.requests)-1):] {
		w.Tenants = append(w.Tenants, uint64(request.Tenant))
	}
	if oneTenant {
		h.requests = h.requests[:1]
	}
	load, err := Start(ctx, l.dialer(), w)
	if err != nil {
		return err
	}
	defer load.Stop()
	defer deferCollection()()
	l.log.printf("offering %.0f a second for %v", 2*capacity, l.Duration)
	s, err := h.run(ctx, 2*capacity, l.Duration)
	if err != nil {
		return err
	}
	rss := footprintOf(l.cluster.Servers()).rss
	if err := sleep(ctx, 2*settleAfterFault); err != nil {
		return err
	}
	neighbours := load.Stop()
	status, err := l.cluster.Status(ctx)
	l.calls = slices.Concat(answers, s.answers, neighbours)
	l.found = s.figures(capacity, neighbours)
	l.found.add("server_rss_mib", rss>>20)
	l.found.add("primaries_lost", primaries-status.Server(h.server.String()).Primaries)
	return errors.Join(err, load.Err())
}

func (s *floodResult) figures(capacity float64, neighbours []history.Call) (f Figures) {
	during := summarize(filter(neighbours, func(c history.Call) bool { return c.Due >= s.began && c.Due < s.ended }))
	served := s.served() + s.perSecond(len(during.waits)-during.unanswered)
	recoveredAt := s.ended
	for _, call := range neighbours {
		if call.Wait() > recovered {
			recoveredAt = max(recoveredAt, call.Received)
		}
	}
	f.add("capacity_per_s", int(capacity))
	f.add("offered_per_s", int(s.perSecond(s.sent+len(during.waits))))
	f.add("answered_per_s", int(served))
	f.addDecimal("answered_times_capacity", served/max(capacity, 1))
	f.addWait("longest_silence", s.longestSilence())
	f.add("neighbours_unanswered", during.unanswered)
	f.addWait("neighbours_wait_p50", percentile(during.waits, 0.5))
	f.addWait("neighbours_wait_p99", percentile(during.waits, 0.99))
	f.addWait("neighbours_wait_max", percentile(during.waits, 1))
	f.addWait("recovery", recoveredAt-s.ended)
	return f
}

// longestSilence is the longest time without an answer. A lease that lapsed would show in it.
func (s *floodResult) longestSilence() (longest time.Duration) {
	moments := []time.Duration{s.began, s.ended}
	for i := range s.answers {
		moments = append(moments, min(s.answers[i].Received, s.ended))
	}
	slices.Sort(moments)
	for i := 1; i < len(moments); i++ {
		longest = max(longest, moments[i]-moments[i-1])
	}
	return longest
}
