package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/frame"
)

// viaLocal is the name of the agent's protocol of fixed frames, in Config.Via.
const viaLocal = "local"

// localConnection calls an agent as docs/agent-protocol.md tells a library to. It connects again when it must.
type localConnection struct {
	agent string

	mu      sync.Mutex
	conn    net.Conn // Nil until a call needs it, and after it has failed.
	lastID  uint64
	waiting map[uint64]chan frame.Answer // By ID.
	out     []byte                       // Calls that have yet to be written.
	writing bool                         // Some caller is writing them.
}

// A channel is put back only once its one answer has been taken.
var answerChannels = sync.Pool{New: func() any { return make(chan frame.Answer, 1) }}

func connectLocal(_ net.Addr, agent string, _ *trust.Credentials) (connection, error) {
	return &localConnection{agent: agent, waiting: map[uint64]chan frame.Answer{}}, nil
}

func (c *localConnection) ask(ctx context.Context, tenant uint64) (uint64, error) {
	call, answered := frame.Call{Kind: frame.Reserve, Count: 1, Tenant: ids.TenantID(tenant)}, answerChannels.Get().(chan frame.Answer)
	if deadline, ok := ctx.Deadline(); ok {
		call.TimeoutMillis = uint32(max(time.Until(deadline).Milliseconds(), 0) + 1)
	}
	if c.send(ctx, &call, answered) != nil {
		return 0, errTryAgain
	}
	select {
	case answer := <-answered:
		answerChannels.Put(answered)
		return valueOf(call, answer)
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.waiting, call.ID)
		return 0, errTryAgain
	}
}

func valueOf(call frame.Call, answer frame.Answer) (uint64, error) {
	switch {
	case answer.Status.Retryable():
		return 0, errTryAgain
	case answer.Status == frame.UnknownTenant:
		return 0, errNoTenant
	case answer.Status != frame.OK || answer.Kind != call.Kind || answer.Count != call.Count || answer.Cluster == 0:
		return 0, fmt.Errorf("the agent answered %+v with %+v", call, answer)
	}
	return uint64(answer.First), nil
}

// send names a call, and writes it together with any others that are ready by then.
func (c *localConnection) send(ctx context.Context, call *frame.Call, answered chan frame.Answer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		conn, err := cluster.DialAgent(ctx, c.agent)
		if err != nil {
			return err
		}
		c.conn, c.out = conn, frame.Hello{Version: frame.Version}.Append(nil)
		go c.read(conn)
	}
	c.lastID++
	call.ID = c.lastID
	c.waiting[call.ID], c.out = answered, call.Append(c.out)
	switch {
	case c.writing:
	case len(c.waiting) == 1: // Nothing is in flight, so the write cannot block for long.
		c.write()
	default:
		c.writing = true
		go c.writeAll()
	}
	return nil
}

// write writes the queued calls. The caller holds mu, which is free meanwhile.
func (c *localConnection) write() {
	c.writing = true
	for len(c.out) > 0 {
		conn, out := c.conn, c.out
		c.out = nil
		c.mu.Unlock()
		_, _ = conn.Write(out) // If it fails, so does the reader.
		c.mu.Lock()
	}
	c.writing = false
}

func (c *localConnection) writeAll() {
	runtime.Gosched() // Callers that were woken together then share the write.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.write()
}

// read passes on a connection's answers, and fails the calls that are left when it ends.
func (c *localConnection) read(conn net.Conn) {
	var f frame.Frame
	in, left := bufio.NewReaderSize(conn, frame.MaxCalls*frame.Size/8), frame.Unavailable
	_, err := io.ReadFull(in, f[:])
	if welcome, isWelcome := frame.ParseWelcome(&f); err == nil && (!isWelcome || welcome.Version == 0) {
		err, left = errors.ErrUnsupported, frame.Unsupported
	}
	for err == nil {
		_, err = io.ReadFull(in, f[:])
		if err == nil {
			c.deliver(frame.ParseAnswer(&f))
		}
	}
	conn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, answered := range c.waiting {
		answered <- frame.Answer{Status: left}
	}
	clear(c.waiting)
	c.conn, c.out = nil, nil
}

func (c *localConnection) deliver(answer frame.Answer) {
	c.mu.Lock()
	answered := c.waiting[answer.ID]
	delete(c.waiting, answer.ID)
	c.mu.Unlock()
	if answered != nil {
		answered <- answer
	}
}

func (c *localConnection) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn != nil {
		c.conn.Close()
	}
	return nil
}
