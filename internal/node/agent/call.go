package agent

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/frame"
)

// call is a frame's call while it waits. It implements async.Receiver.
type call struct {
	call     async.Call
	session  *session
	id       uint64
	began    time.Time // For the metrics. Go's clock is cheaper to read than that of deadline.
	deadline clock.Instant
	index    int // In session.waiting.
}

func (c *call) Call() *async.Call { return &c.call }

func (c *call) Context() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.session.life, c.deadline.Sub(clock.Now()))
}

func (c *call) End() async.Flusher {
	s, err := c.session, c.call.Err
	answer := s.server.names.answerOf(s.cluster, &s.told, c.call.First, c.call.Cluster, err)
	answer.Kind, answer.Count, answer.ID = frame.Reserve, c.call.Count, c.id
	if answer.Status == frame.OK {
		answer.Max = c.call.Max
	}
	if c.call.Tenant == wire.AllTenants {
		answer.Kind, answer.Count = frame.Bounds, 0
	}
	if err == nil && answer.Status != frame.OK { // The caller names another cluster, and gets no values.
		err = tso.ErrWrongCluster
	}
	s.server.observe(tso.Call{Tenant: tso.TenantID(c.call.Tenant), Wait: time.Since(c.began), Err: err})
	return s.finish(c, answer)
}

// answerOf translates the outcome of a call for a caller that may have named a cluster.
func (n *names) answerOf(named ids.ClusterID, caller *told, first stamp.Timestamp, answered ids.ClusterID, err error) frame.Answer {
	cluster, sure := n.answerAs(named, n.lasting(caller, answered, err == nil))
	answer := frame.Answer{Cluster: cluster}
	answer.Status, answer.Reason = statusOf(err)
	switch {
	case !sure:
		answer = frame.Answer{Status: frame.Unavailable, Reason: wire.NoStore}
	//plant:foreign-values cond = false
	case wire.Foreign(named, cluster):
		answer.Status, answer.Reason = frame.WrongCluster, 0
	case answer.Status == frame.WrongCluster && !n.pinned: // The store at the agent's addresses may be awaiting its restore.
		answer.Status, answer.Reason = frame.TimedOut, wire.NoStore
	case err == nil:
		answer.First = first
	case answer.Status == frame.Moved:
		moved, _ := errors.AsType[*wire.MovedTo](err)
		answer.First = stamp.Timestamp(moved.Founder)
	}
	return answer
}

// statusOf translates the outcome of a call of the client.
func statusOf(err error) (frame.Status, wire.Reason) {
	if err == nil {
		return frame.OK, 0
	}
	var reason wire.Reason
	errors.As(err, &reason)
	switch {
	case errors.As(err, new(*wire.MovedTo)):
		return frame.Moved, wire.Moved
	case errors.Is(err, tso.ErrUnknownTenant):
		return frame.UnknownTenant, 0
	case errors.Is(err, tso.ErrAhead):
		return frame.Ahead, 0
	case errors.Is(err, tso.ErrForbidden):
		return frame.Forbidden, 0
	case errors.Is(err, tso.ErrRejected):
		return frame.Rejected, 0
	case errors.Is(err, tso.ErrWrongCluster):
		return frame.WrongCluster, 0
	case reason.Throttling():
		return frame.Throttled, reason
	case errors.Is(err, context.DeadlineExceeded):
		return frame.TimedOut, reason
	}
	return frame.Unavailable, reason
}
