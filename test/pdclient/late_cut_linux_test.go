// test/pdclient/late_cut_linux_test.go
package pdclient

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"sync"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// longCut cuts a client's machine off from the whole cluster. The proxies of cluster.Network would end its TCP connections
// themselves, so the kernel's firewall makes the cut.
type longCut struct {
	length   time.Duration
	blackout bool // Meanwhile every process of the cluster loses power, and starts again.
	tuned    bool // The client is given the options for keepalive and backoff that docs/api.md recommends.
}

func (r *rig) command(name string, args ...string) {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		r.t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
}

// plainCaller asks each server in turn, with the timeout of 1 s that docs/api.md asks for, on channels that it keeps.
func (r *rig) plainCaller(options []grpc.DialOption) func(context.Context) error {
	var servers []tsov1.OracleClient
	for _, server := range r.Servers() {
		conn, err := grpc.NewClient("passthrough:///"+server.Address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
		r.must(err)
		r.t.Cleanup(func() { conn.Close() })
		servers = append(servers, tsov1.NewOracleClient(conn))
	}
	turn := 0
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		turn++
		_, err := servers[turn%len(servers)].Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1})
		return err
	}
}

// run takes a minute, of which it is idle for nearly all.
func (c longCut) run(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	r := startIdle(t, cluster.Config{Lease: 3 * time.Second})
	ip, table := net.IPv4(127, 0, 1, 1), "cut"
	options := []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}).DialContext(ctx, "tcp", address)
	})}
	if c.tuned {
		options = append(options, grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Second, Multiplier: 1, MaxDelay: time.Second}}))
	}
	client := r.wrap(pd.NewClientWithKeyspace(r.within(time.Hour), 1, r.Store(), pd.SecurityOption{}, safepd.Announce(), opt.WithGRPCDialOptions(options...)))
	defer client.Close()

	const warm = 2 * time.Second
	healed := time.Now().Add(warm + c.length)
	var calling sync.WaitGroup
	defer calling.Wait()
	for name, call := range map[string]func(context.Context) error{
		"TiKV's client": func(ctx context.Context) error { return r.ask(ctx, client, 0, 1) },
		"a gRPC caller": r.plainCaller(options),
	} {
		ctx := r.within(warm + c.length + 130*time.Second)
		calling.Go(func() {
			for (call(ctx) != nil || time.Now().Before(healed)) && ctx.Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
			if took := time.Since(healed).Round(100 * time.Millisecond); took > promise {
				t.Errorf("%s was served only %v after the cut healed", name, took)
			} else {
				t.Logf("%s was served %v after the cut healed", name, took)
			}
		})
	}
	time.Sleep(warm)
	r.command("nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s in { type filter hook input priority 0; }; "+
		"add rule ip %[1]s in ip saddr %[2]v drop; add rule ip %[1]s in ip daddr %[2]v drop", table, ip))
	if c.blackout {
		for _, p := range r.Processes() {
			p.Kill()
		}
		r.command("ss", "--kill", "dst", ip.String()) // A machine without power does not go on closing its connections.
		r.restart(r.Processes()...)
	}
	time.Sleep(time.Until(healed))
	r.command("nft", "delete table ip "+table)
}

// The client's kernel retransmits 25 and 51 s after the cut begins.
const cutLength = 33 * time.Second

func TestLateClientsAreServedSoonAfterALongCutHeals(t *testing.T) {
	t.Parallel()
	longCut{length: cutLength}.run(t)
}

// By then gRPC's server has given the connections up.
func TestLateClientsAreServedSoonAfterAVeryLongCutHeals(t *testing.T) {
	if testing.Short() {
		t.Skip("takes four minutes")
	}
	longCut{length: 225 * time.Second}.run(t)
}

// No server can mend this, since none remembers the client.
func TestLateClientsAreServedSoonAfterALongBlackout(t *testing.T) {
	if knownbug.Expect(t, `was served only .* after the cut healed`) {
		return
	}
	longCut{length: cutLength, blackout: true}.run(t)
}

func TestClientsWithKeepalivesAreServedSoonAfterALongBlackout(t *testing.T) {
	t.Parallel()
	longCut{length: cutLength, blackout: true, tuned: true}.run(t)
}
