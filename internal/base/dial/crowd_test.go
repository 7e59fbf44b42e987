package dial

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"
)

// The process is so busy that it notices no connect until it has begun them all. The listeners are just as slow.
func TestConnectsThatEndTogetherBringOneHandshake(t *testing.T) {
	var addresses []string
	for range 3 {
		addresses = append(addresses, listen(t).Addr().String())
	}
	var connects, handshakes atomic.Int32
	allBegun := make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dialer := Dialer{
		Locate: func(_ context.Context, address string) ([]string, error) {
			if int(connects.Add(1)) == len(addresses) {
				close(allBegun)
			}
			<-allBegun
			return []string{address}, nil
		},
		TLS: func(string) *tls.Config {
			handshakes.Add(1)
			time.AfterFunc(handshakeDelay/8, cancel)
			return &tls.Config{ServerName: "member"}
		},
	}
	if _, _, err := dialer.Dial(ctx, addresses...); err == nil || handshakes.Load() != 1 {
		t.Errorf("began %d handshakes, and got %v; want one, which does not end", handshakes.Load(), err)
	}
}
