// Package frame is the layout of the agent's protocol of fixed frames. docs/agent-protocol.md is its reference, and a
// test holds the two together. Libraries in other languages speak it, so a released version never changes.
package frame

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// Size is that of every frame, in bytes.
	Size = 32
	// Magic begins a hello and a welcome. No HTTP request begins with its first byte, and its line ends make an agent
	// that knows only HTTP refuse it at once.
	Magic = "\x89TSO\r\n\r\n"
	// Version is the newest version of the protocol.
	Version = 2
	// FirstWithNotice is the version that added the Notice.
	FirstWithNotice = 2

	// MaxCalls is the most calls in flight on one connection.
	MaxCalls = 4096
	// DefaultTimeout is that of a call that gives none. It is the time in which a tenant is served again after a failure.
	DefaultTimeout = 10 * time.Second
	// MaxTimeout is the longest that an agent keeps a call.
	MaxTimeout = time.Minute
)

var order = binary.LittleEndian

// Frame is the bytes of any frame.
type Frame = [Size]byte

// Hello is a caller's first frame.
type Hello struct {
	Version uint16
	Cluster ids.ClusterID // Zero for any.
}

// Append appends the frame to b.
func (h Hello) Append(b []byte) []byte {
	var f Frame
	copy(f[:], Magic)
	order.PutUint16(f[8:], h.Version)
	order.PutUint64(f[16:], uint64(h.Cluster))
	return append(b, f[:]...)
}

// ParseHello also reports whether the frame is a hello.
func ParseHello(f *Frame) (Hello, bool) {
	return Hello{order.Uint16(f[8:]), ids.ClusterID(order.Uint64(f[16:]))}, string(f[:len(Magic)]) == Magic
}

// Welcome is the agent's first frame.
type Welcome struct {
	Version                              uint16 // Zero if the agent speaks none that the caller does.
	MaxCalls, MaxCount, MaxTimeoutMillis uint32
}

// Welcome returns this build's reply to a hello.
func (h Hello) Welcome() Welcome {
	return Welcome{min(h.Version, Version), MaxCalls, stamp.MaxCount, uint32(MaxTimeout.Milliseconds())}
}

// Append appends the frame to b.
func (w Welcome) Append(b []byte) []byte {
	var f Frame
	copy(f[:], Magic)
	order.PutUint16(f[8:], w.Version)
	order.PutUint32(f[12:], w.MaxCalls)
	order.PutUint32(f[16:], w.MaxCount)
	order.PutUint32(f[20:], w.MaxTimeoutMillis)
	return append(b, f[:]...)
}

// ParseWelcome also reports whether the frame is a welcome.
func ParseWelcome(f *Frame) (Welcome, bool) {
	return Welcome{order.Uint16(f[8:]), order.Uint32(f[12:]), order.Uint32(f[16:]), order.Uint32(f[20:])}, string(f[:len(Magic)]) == Magic
}

// Notice names the agent's cluster before a connection's first bounds, whose answer has no room for it.
type Notice struct{ Cluster ids.ClusterID }

// Append appends the frame to b. It has a hello's layout.
func (n Notice) Append(b []byte) []byte { return Hello{FirstWithNotice, n.Cluster}.Append(b) }

// Kind says what a call asks for.
type Kind uint8

// The kinds of call.
const (
	Reserve Kind = iota + 1
	Bounds
	NextAbove
	Recent
	Validate
)

// HasArgument reports whether calls of this kind have an argument, and their timeout in place of a count.
func (k Kind) HasArgument() bool { return k >= NextAbove && k <= Validate }

// Call is a caller's frame after its hello.
type Call struct {
	Kind          Kind
	Count         uint32
	ID            uint64
	Tenant        ids.TenantID
	TimeoutMillis uint32
	Argument      uint64 // A timestamp, or in Recent an age in milliseconds.
}

// Append appends the frame to b.
func (c Call) Append(b []byte) []byte {
	f := Frame{byte(c.Kind)}
	order.PutUint32(f[4:], c.Count)
	order.PutUint64(f[8:], c.ID)
	order.PutUint64(f[16:], uint64(c.Tenant))
	order.PutUint32(f[24:], c.TimeoutMillis)
	if c.Kind.HasArgument() {
		order.PutUint32(f[4:], c.TimeoutMillis)
		order.PutUint64(f[24:], c.Argument)
	}
	return append(b, f[:]...)
}

// ParseCall also returns OK, or the status with which the call must be refused.
func ParseCall(f *Frame) (Call, Status) {
	c := Call{Kind(f[0]), order.Uint32(f[4:]), order.Uint64(f[8:]), ids.TenantID(order.Uint64(f[16:])), order.Uint32(f[24:]), 0}
	if c.Kind.HasArgument() {
		c.Count, c.TimeoutMillis, c.Argument = 0, c.Count, order.Uint64(f[24:])
	}
	switch {
	case c.Kind < Reserve || c.Kind > Validate:
		return c, Unsupported
	case f[1]|f[2]|f[3] != 0 || order.Uint32(f[28:]) != 0 && !c.Kind.HasArgument():
		return c, Invalid
	case c.Kind == Reserve && (c.Count < 1 || c.Count > stamp.MaxCount), c.Kind == Bounds && (c.Count != 0 || c.Tenant != wire.AllTenants):
		return c, Invalid
	}
	return c, OK
}

// Timeout returns how long the agent may try.
func (c Call) Timeout() time.Duration {
	if c.TimeoutMillis == 0 {
		return DefaultTimeout
	}
	return min(time.Duration(c.TimeoutMillis)*time.Millisecond, MaxTimeout)
}

// Status is how a call ended. Zero is none, so that a frame of zeros is no success.
type Status uint8

// The statuses, as the reference explains them.
const (
	OK Status = iota + 1
	TimedOut
	Throttled
	Unavailable
	UnknownTenant
	Forbidden
	Rejected
	WrongCluster
	Invalid
	Unsupported
	Ahead
	Moved
)

var statusNames = [...]string{
	OK: "ok", TimedOut: "timed_out", Throttled: "throttled", Unavailable: "unavailable", UnknownTenant: "unknown_tenant",
	Forbidden: "forbidden", Rejected: "rejected", WrongCluster: "wrong_cluster", Invalid: "invalid", Unsupported: "unsupported",
	Ahead: "ahead", Moved: "moved",
}

func (s Status) String() string {
	if s == 0 || int(s) >= len(statusNames) {
		return fmt.Sprintf("status %d", uint8(s))
	}
	return statusNames[s]
}

// Error lets a status be the cause of a call's failure.
func (s Status) Error() string { return s.String() }

// Retryable reports whether the same call may succeed later without anybody's help.
func (s Status) Retryable() bool { return s == TimedOut || s == Throttled || s == Unavailable }

// Answer ends a call.
type Answer struct {
	Kind   Kind
	Status Status
	Reason wire.Reason
	Count  uint32
	ID     uint64
	First  stamp.Timestamp // In Bounds, the minimum. With Moved, the founder of the tenant's new cell.

	// An answer has room for one of these: Max in Bounds, and otherwise Cluster.
	Cluster ids.ClusterID
	Max     stamp.Timestamp
}

// Append appends the frame to b.
func (a Answer) Append(b []byte) []byte {
	f := Frame{byte(a.Kind), byte(a.Status), 0, byte(a.Reason)}
	if a.Status.Retryable() {
		f[2] = 1
	}
	order.PutUint32(f[4:], a.Count)
	order.PutUint64(f[8:], a.ID)
	order.PutUint64(f[16:], uint64(a.First))
	order.PutUint64(f[24:], uint64(a.Cluster))
	if a.Kind == Bounds {
		order.PutUint64(f[24:], uint64(a.Max))
	}
	return append(b, f[:]...)
}

// ParseAnswer reads an answer. Any frame is one.
func ParseAnswer(f *Frame) Answer {
	a := Answer{Kind: Kind(f[0]), Status: Status(f[1]), Reason: wire.Reason(f[3]), Count: order.Uint32(f[4:]), ID: order.Uint64(f[8:])}
	a.First = stamp.Timestamp(order.Uint64(f[16:]))
	if last := order.Uint64(f[24:]); a.Kind == Bounds {
		a.Max = stamp.Timestamp(last)
	} else {
		a.Cluster = ids.ClusterID(last)
	}
	return a
}
