//go:build !linux

package bench

import "time"

// timer is Go's own, which kqueue does not round to milliseconds as epoll does.
type timer struct{}

func newTimer() (*timer, error)      { return &timer{}, nil }
func (*timer) sleep(d time.Duration) { time.Sleep(d) }
func (*timer) close()                {}
