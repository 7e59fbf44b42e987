//go:build !linux

package eventloop

import (
	"net/netip"
	"time"
)

// Only Linux can make a Loop or a Socket, so their methods here are never called.
type (
	Loop[T any] struct{}
	Socket      struct{}
)

func New[T any]() (*Loop[T], error)         { return nil, ErrUnsupported }
func Listen(netip.AddrPort) (Socket, error) { return Socket{}, ErrUnsupported }
func Nap(d time.Duration)                   { time.Sleep(d) }
func ThreadClock() func() time.Duration     { return nil }
func Dedicate() (release func())            { return func() {} }

func (*Loop[T]) Add(Socket, T) error { return ErrUnsupported }
func (*Loop[T]) Ready() []T          { return nil }
func (*Loop[T]) Wait(time.Duration)  {}
func (*Loop[T]) Wake()               {}
func (*Loop[T]) Close()              {}

func (Socket) Close()                                      {}
func (Socket) Send([]byte, netip.AddrPort)                 {}
func (Socket) Read([]byte) ([]byte, bool)                  { return nil, false }
func (Socket) TraceArrivals() error                        { return ErrUnsupported }
func (Socket) ReadTraced([]byte) ([]byte, Arrival, bool)   { return nil, Arrival{}, false }
func (Socket) SendFrom([]byte, netip.Addr, netip.AddrPort) {}
