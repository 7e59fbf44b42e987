package chaos

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

// A run's clients have a process of their own, because the run's own process is the cluster's network. In an outage a thousand
// calls retry on timers, and a busy Go process runs those long before any socket's reader. Beside them, every packet between the
// cluster's processes would wait for up to a second, long after the outage. See journal/bugs/callers-held-up-the-network.md.

const (
	// callersVariable makes any program that links this package play a run's clients, in place of its main function.
	callersVariable = "TSO_LAB_CHAOS_CALLERS"
	// storePoll is how soon the clients' process hears of a change of the store's members.
	storePoll = 20 * time.Millisecond
)

func init() {
	if os.Getenv(callersVariable) == "" {
		return
	}
	if err := playCallers(gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)); err != io.EOF {
		fmt.Fprintln(os.Stderr, "the clients of a chaos run:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// callersSetup is the first message to the clients' process. Orders follow it.
type callersSetup struct {
	Config       Config
	Agents       []string
	Certificates string // A directory, or "" without TLS.
}

// order gives the store's present members. One that begins or stops the loads gets a reply.
type order struct {
	Store       []string
	Begin, Stop bool
	Seed        uint64
}

type callersReply struct {
	Calls []history.Call
	Err   string
}

// callers is the run's handle on its clients' process.
type callers struct {
	process *exec.Cmd
	input   io.Closer
	replies *gob.Decoder
	store   func() []string

	mu     sync.Mutex
	orders *gob.Encoder
}

// startCallers starts the process, which is killed if ctx ends.
func startCallers(ctx context.Context, of *cluster.Cluster, config Config) (*callers, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.CommandContext(ctx, self)
	process.Env, process.Stderr = append(os.Environ(), callersVariable+"=1"), os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	c := &callers{process: process, input: input, replies: gob.NewDecoder(output), store: of.Store, orders: gob.NewEncoder(input)}
	setup := callersSetup{Config: config}
	for _, agent := range of.Agents() {
		setup.Agents = append(setup.Agents, agent.Address)
	}
	if credentials := of.Credentials(); credentials != nil {
		setup.Certificates = credentials.Dir()
	}
	if err := c.orders.Encode(setup); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

// offer is clients.offer, in the clients' process.
func (c *callers) offer(seed uint64) (stop func() ([]history.Call, error), err error) {
	if _, err := c.ask(order{Begin: true, Seed: seed}); err != nil {
		return nil, err
	}
	stopped := make(chan struct{})
	go c.followStore(stopped)
	return func() ([]history.Call, error) {
		defer close(stopped)
		return c.ask(order{Stop: true})
	}, nil
}

func (c *callers) followStore(stopped <-chan struct{}) {
	for told := []string(nil); ; {
		select {
		case <-stopped:
			return
		case <-time.After(storePoll):
		}
		if store := c.store(); !slices.Equal(store, told) {
			told = store
			_ = c.send(order{}) // If the process is gone, the next reply is missed.
		}
	}
}

func (c *callers) send(o order) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	o.Store = c.store()
	return c.orders.Encode(o)
}

// errCallersLost marks an episode of which there is no record.
var errCallersLost = errors.New("the clients' process has failed")

func (c *callers) ask(o order) ([]history.Call, error) {
	var reply callersReply
	err := c.send(o)
	if err == nil {
		err = c.replies.Decode(&reply)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %v", errCallersLost, err)
	case reply.Err != "":
		return reply.Calls, errors.New(reply.Err)
	}
	return reply.Calls, nil
}

// close ends the process. It fails if that has met a data race, among other things.
func (c *callers) close() error {
	c.input.Close()
	if err := c.process.Wait(); err != nil {
		return fmt.Errorf("%w: %v", errCallersLost, err)
	}
	return nil
}

// playCallers is the whole of the clients' process. It returns io.EOF when the run is over.
func playCallers(orders *gob.Decoder, replies *gob.Encoder) (err error) {
	var setup callersSetup
	if err := orders.Decode(&setup); err != nil {
		return err
	}
	var credentials *trust.Credentials
	if setup.Certificates != "" {
		credentials, err = trust.Load(setup.Certificates, slog.New(slog.DiscardHandler))
	}
	var store atomic.Pointer[[]string]
	clients := newClients(func() []string { return *store.Load() }, credentials, setup.Agents)
	defer clients.close()
	var stop func() ([]history.Call, error)
	for err == nil {
		var o order
		if err := orders.Decode(&o); err != nil {
			return err
		}
		store.Store(&o.Store)
		var reply callersReply
		var failure error
		switch {
		case o.Begin:
			stop, failure = clients.offer(context.Background(), setup.Config, o.Seed)
		case o.Stop:
			reply.Calls, failure = stop()
		default:
			continue
		}
		if failure != nil {
			reply.Err = failure.Error()
		}
		err = replies.Encode(reply)
	}
	return err
}
