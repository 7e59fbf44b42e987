package revocation

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The store has never changed, so no reply makes a client ask for its members. The only one that the clients know dies.
func TestClientThatKnowsOnlyADeadMemberFindsAnotherToCheckWith(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	known := rig.Without(s.Members(), s.Leader())[0]
	dial := func(options ...tso.Option) *tso.Client {
		client := assert.Must(tso.Dial(t.Context(), []string{known.Address}, append(options, tso.WithCertificates(s.Credentials().Dir()))...))
		t.Cleanup(func() { client.Close() })
		assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
		return client
	}
	callers := []struct {
		name     string
		client   *tso.Client
		patience time.Duration
	}{{"by datagram", dial(), rig.Promise}, {"on streams", dial(tso.WithStreamsOnly()), rig.Promise}, {"with short deadlines", dial(), time.Second}}
	known.Kill()
	time.Sleep(ticket.CheckLife)

	for _, c := range callers {
		for all := rig.Deadline(t, rig.Promise); ; {
			one, cancel := context.WithTimeout(all, c.patience)
			_, err := c.client.Next(one, 1)
			cancel()
			if err == nil {
				break
			}
			if all.Err() != nil {
				t.Errorf("%s: %v", c.name, err)
				break
			}
		}
	}
}

// relayTCP returns an address that passes connections on to another, and no datagrams.
func relayTCP(t *testing.T, to string) string {
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer caller.Close()
				member, err := net.Dial("tcp", to)
				if err != nil {
					return
				}
				go func() { io.Copy(member, caller); member.Close() }()
				io.Copy(caller, member)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestRestartedServerJoinsThroughAProxyThatPassesOnlyTCP(t *testing.T) {
	for name, c := range map[string]struct {
		realAddresses int
		secure        bool
	}{"alone": {0, false}, "beside a member": {1, false}, "alone under TLS": {0, true}, "beside a member under TLS": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Secure: c.secure}), T: t}
			r.Operate("init --groups 1 --tenants 2")
			list := []string{relayTCP(t, r.Members()[0].Address), r.Members()[1].Address}[:1+c.realAddresses]

			p := r.Servers()[0]
			p.Kill()
			p.Args[slices.Index(p.Args, "--store")+1] = strings.Join(list, ",")
			r.Must(p.Start())
			r.Must(p.WaitReady(rig.Deadline(t, rig.Promise)))
		})
	}
}
