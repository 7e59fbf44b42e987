// Package node runs a core as a real process: it gives it a port, a clock and a disk,
// and keeps clients' requests from crowding out its peers' messages.
package node

import (
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/transport"
)

const (
	// maxInlineAnswers keeps a backlog that one grant or delta has freed from delaying the next.
	maxInlineAnswers  = 16
	complaintInterval = 5 * time.Second

	// maxReaders is where the core's one lock would begin to tell.
	maxReaders = 16
	// spareThreads let timers and peers' messages run while every reader is busy or in the kernel.
	spareThreads = 2
)

// core is what a store member and a timestamp server have in common.
type core interface {
	Step(now clock.Instant, from ids.Address, message *msg.Message)
	Ask(now clock.Instant, request wire.Request, asker msg.Asker)
	Deadline() clock.Instant
}

// shell feeds a core one event at a time, on whichever goroutine has the event.
type shell struct {
	core   core
	outbox *msg.Outbox
	tick   func(now clock.Instant)
	after  func() // Takes the core's other effects, under the lock.

	log      *slog.Logger
	registry *prometheus.Registry
	endpoint *transport.Endpoint
	doors    *api.Server
	network  Network
	gate     *ticket.Verifier // Nil without TLS.

	turnstile turnstile

	mu      sync.Mutex
	timer   *time.Timer
	armed   clock.Instant // The deadline that timer is set for.
	garbled clock.Instant // When an unreadable message was last logged.
	paths   fallback.Paths
	counts  counts
	closed  bool
}

func (s *shell) listen(network Network, readers int) (err error) {
	cores := runtime.GOMAXPROCS(0)
	s.turnstile.line = make(chan struct{}, passingPerCore*cores)
	runtime.GOMAXPROCS(max(cores, 1+readers+spareThreads))
	s.network = network
	s.endpoint, err = transport.Listen(transport.Config{
		Listen: network.Listen, Advertise: network.Advertise, Receive: s.receive, Requests: s.newReader, Readers: readers, Log: s.log,
		Credentials: network.Credentials, Admit: s.admit,
	})
	return err
}

// keepTickets makes the process require tickets, if it has TLS, and keeps its secrets fresh for as long as its port is open.
func (s *shell) keepTickets(role trust.Role, from []ids.Address) *ticket.Keyring {
	if s.network.Credentials == nil {
		return nil
	}
	ring := ticket.NewKeyring(role, s.network.TicketLife)
	s.gate = ticket.NewVerifier(ring)
	go ring.Sync(s.endpoint.Life(), s.network.Credentials, from)
	return ring
}

func (s *shell) start(config api.Config) {
	s.mu.Lock()
	s.timer = time.AfterFunc(0, s.expired)
	s.mu.Unlock()
	s.exportCounts()
	config.Log, config.Metrics = s.log, s.registry
	config.Credentials = s.network.Credentials
	if config.Credentials == nil && !s.network.Insecure {
		config.LocalName = s.endpoint.Address()
	}
	s.doors = api.Serve(s.endpoint.HTTP(), s.endpoint.GRPC(), config)
	s.endpoint.Start()
}

func (s *shell) close() {
	s.doors.Close()
	s.mu.Lock()
	s.closed = true
	s.timer.Stop()
	s.mu.Unlock()
	_ = s.endpoint.Close() // Nothing can be done about it on the way out.
}

// do runs one event and carries out its effects.
func (s *shell) do(event func(now clock.Instant)) {
	var usual [1]msg.Answer
	s.mu.Lock()
	if answers := s.step(usual[:0], event); len(answers) > maxInlineAnswers {
		go deliverBacklog(slices.Clone(answers)) // Only the copy is on the heap.
	} else {
		deliverAll(answers)
	}
}

func deliverAll(answers []msg.Answer) {
	for i := range answers {
		deliver(&answers[i])
	}
}

// step runs one event, sends its messages, and appends its answers for the caller to
// deliver. The caller takes the lock, and step frees it. The clock is read under the lock,
// which is after the event arrived and after any wait: the lease check depends on it.
func (s *shell) step(answers []msg.Answer, event func(now clock.Instant)) []msg.Answer {
	now := clock.Now()
	event(now)
	s.after()
	var datagrams []msg.Addressed
	for _, m := range s.outbox.Messages {
		if m.Message.Urgent() {
			datagrams = append(datagrams, m)
			s.fallBack(now, m)
		} else {
			s.send(m.To, m.Message)
		}
	}
	for i := range s.outbox.Answers {
		s.counts.add(&s.outbox.Answers[i].Reply)
	}
	answers = append(answers, s.outbox.Answers...)
	s.outbox.Reset()
	if deadline := s.core.Deadline(); deadline < s.armed && !s.closed {
		s.armed = deadline
		s.timer.Reset(deadline.Sub(now))
	}
	s.counts.longestStep = max(s.counts.longestStep, clock.Now().Sub(now))
	s.mu.Unlock()

	for _, m := range datagrams {
		s.endpoint.Post(string(m.To), m.Message.Encode())
	}
	return answers
}

// send queues a message, if there is one, for a peer's link. The caller holds the lock, which keeps the order.
func (s *shell) send(to ids.Address, message *msg.Message) {
	if message != nil {
		s.endpoint.Send(string(to), message.Encode())
	}
}

// fallBack uses the link beside a datagram, where datagrams are not getting through.
func (s *shell) fallBack(now clock.Instant, m msg.Addressed) {
	copied, notice := s.paths.Posted(now, m.To)
	if s.send(m.To, notice); copied {
		s.send(m.To, m.Message)
	}
}

func (s *shell) expired() {
	s.do(func(now clock.Instant) {
		s.armed = clock.Never
		s.tick(now)
	})
}

func (s *shell) receive(sender transport.Sender, payload []byte) {
	from := ids.Address(sender.Address)
	message, err := readMessage(sender.Role, payload)
	s.do(func(now clock.Instant) {
		if sender.Datagram {
			s.paths.Heard(now, from)
		}
		switch {
		case err != nil:
			if s.garbled.TryReset(complaintInterval, now) {
				s.log.Warn("dropped a message", "from", from, "error", err)
			}
		case message.Unheard != nil:
			s.send(from, s.paths.Told(now, from, message.Unheard))
		default:
			s.core.Step(now, from, message)
		}
	})
}

// await polls the core until done, and reports whether that was within limit.
func (s *shell) await(limit time.Duration, done func(now clock.Instant) bool) (ok bool) {
	for end := time.Now().Add(limit); ; time.Sleep(2 * time.Millisecond) {
		s.do(func(now clock.Instant) { ok = done(now) })
		if ok || time.Now().After(end) {
			return ok
		}
	}
}
