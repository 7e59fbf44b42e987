package transport

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
)

// member returns a running member with a name. If there is an authority, its certificate is good for every member's host.
func member(t *testing.T, by *trust.Authority, p *peer, name string) *peer {
	p.advertise = name
	if by != nil {
		dir := assert.Must(by.Issue(trust.Identity{Role: trust.Store, Name: name, Expires: time.Now().Add(time.Hour)}, "localhost"))
		p.secure(trust.Store, assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler))))
	}
	p.Start()
	return p
}

// A sidecar makes the source lead to the hearer's own port, and a NAT may make it lead to a third member's.
func TestAHeardAddressIsUsedOnlyIfThatVeryPeerAnswersThere(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for _, answerer := range []string{"the hearer", "a third member", "the peer"} {
			t.Run(fmt.Sprintf("%s, TLS %v", answerer, secure), func(t *testing.T) {
				var by *trust.Authority
				if secure {
					by = assert.Must(trust.OpenAuthority(t.TempDir()))
				}
				listed := listen(t, anyPort)
				_, port, _ := net.SplitHostPort(listed.Address())
				name, heard := "localhost:"+port, listen(t, "127.0.0.6:"+port)
				hearer, meant := heard, listed
				if answerer != "the hearer" {
					hearer = listen(t, anyPort)
				}
				member(t, by, hearer, "hearer.test:"+port)
				switch answerer {
				case "a third member":
					member(t, by, heard, "third.test:"+port)
				case "the peer": // It has moved, and DNS lags.
					must(t, listed.Close())
					meant = heard
				}
				member(t, by, meant, name)

				await(t, "the name is looked up", func() bool { return hearer.IPOf(name).IsValid() })
				hearer.Seek(name, netip.MustParseAddr("127.0.0.6"))
				await(t, "the peer has a message", func() bool {
					hearer.Send(name, []byte("hello"))
					return len(meant.inbox) > 0
				})
				if got, want := hearer.IPOf(name), meant.tcp.Addr().(*net.TCPAddr).AddrPort().Addr().Unmap(); got != want {
					t.Errorf("datagrams go to %v; want %v", got, want)
				}
				if meant != heard && len(heard.inbox) > 0 {
					t.Errorf("%s got the peer's message", answerer)
				}
			})
		}
	}
}
