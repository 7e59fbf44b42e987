package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

// probeClient is the ID, in the history, of all who ask through a probe.
const probeClient = 102

// probe asks once, in some protocol, for a timestamp of tenant 1. It returns zero if it gets none.
type probe func(context.Context) uint64

// ask uses a probe, and puts any timestamp in the history.
func (r *rig) ask(through probe) uint64 {
	sent := bench.Now()
	timestamp := through(deadline(r.t, patience))
	if timestamp != 0 {
		r.record(history.Call{Client: probeClient, Tenant: 1, Sent: sent, First: timestamp, Count: 1})
	}
	return timestamp
}

// askUntilServed repeats a probe for as long as the promise allows.
func (r *rig) askUntilServed(what string, through probe) uint64 {
	r.t.Helper()
	for ctx := deadline(r.t, promise); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if timestamp := r.ask(through); timestamp != 0 {
			return timestamp
		}
	}
	r.t.Fatalf("%s gave no timestamp within %v", what, promise)
	return 0
}

// direct is a request that only the primary answers.
var direct = wire.Request{ID: 1, Tenant: 1, Count: 1, Mode: wire.Direct}

// forwarded returns a request that any server answers, by asking the primary if it must.
func forwarded(request wire.Request) wire.Request {
	request.Mode = wire.Forward
	return request
}

// viaStandby returns a request that tells a standby that the primary does not answer the sender.
func (r *rig) viaStandby(request wire.Request, standby *cluster.Process) wire.Request {
	var route wire.Route
	eventually(r.t, "the standby names the primary", func() bool {
		route = exchange(r.t.Context(), standby, request).Route
		return route.Group != 0
	})
	request.Mode, request.Group, request.Seen = wire.Standby, route.Group, route.Seen
	return request
}

// exchange sends one datagram from a socket of its own. It returns the zero Reply if none comes.
func exchange(ctx context.Context, p *cluster.Process, request wire.Request) (reply wire.Reply) {
	conn, err := net.Dial("udp", p.Address)
	if err != nil {
		return reply
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	buffer := make([]byte, wire.MaxDatagramBytes)
	if _, err := conn.Write(wire.EncodeRequests(buffer, len(buffer), request)); err != nil {
		return reply
	}
	n, err := conn.Read(buffer)
	if err != nil {
		return reply
	}
	if replies, err := wire.ParseReplies(nil, buffer[:n]); err == nil && len(replies) == 1 {
		return replies[0]
	}
	return reply
}

func byDatagram(p *cluster.Process, request wire.Request) probe {
	return func(ctx context.Context) uint64 { return uint64(exchange(ctx, p, request).First) }
}

func (r *rig) byStream(p *cluster.Process, request wire.Request) probe {
	stream := r.openStream(p)
	return func(context.Context) uint64 {
		stream.Send(convert.RequestToProto(request)) // If it fails, so does Recv.
		reply, _ := stream.Recv()
		return reply.GetFirst()
	}
}

func (r *rig) byUnaryCall(p *cluster.Process) probe {
	client := tsov1.NewOracleClient(r.dialGRPC(p))
	return func(ctx context.Context) uint64 {
		reply, _ := client.Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1})
		return reply.GetFirst()
	}
}

func byHTTP(p *cluster.Process) probe {
	url := timestampsURL(p.Address, 1)
	return func(ctx context.Context) uint64 {
		if a := postOnce(ctx, url); a.status == http.StatusOK {
			return a.First
		}
		return 0
	}
}

// byPD speaks as TiKV's client does.
func (r *rig) byPD(p *cluster.Process) probe {
	client := tsopb.NewTSOClient(r.dialGRPC(p))
	return func(ctx context.Context) uint64 {
		stream, err := client.Tso(ctx)
		if err != nil {
			return 0
		}
		defer stream.CloseSend()
		stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // If it fails, so does Recv.
		reply, _ := stream.Recv()
		return uint64(reply.GetTimestamp().GetPhysical())*uint64(stamp.Millisecond) + uint64(reply.GetTimestamp().GetLogical())
	}
}

// byLibrary runs the client library on a machine, with the flags of test/asker. It retries until it is served.
func (r *rig) byLibrary(on *faulty.Machine, flags ...string) probe {
	asker, err := faultyAsker()
	r.must(err)
	life, kill := context.WithCancel(r.t.Context())
	cmd := exec.CommandContext(life, asker, append(flags, r.Store()...)...)
	cmd.Env, cmd.Stderr = slices.Concat(os.Environ(), environment, []string{on.Env()}), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	r.must(errors.Join(inErr, outErr, cmd.Start()))
	r.t.Cleanup(func() { kill(); cmd.Wait() })
	return func(ctx context.Context) (timestamp uint64) {
		defer context.AfterFunc(ctx, kill)()
		fmt.Fprintln(in)
		if _, err := fmt.Fscanln(out, &timestamp); err != nil {
			r.t.Errorf("the library, with %q, was never served: %v", flags, err)
		}
		return timestamp
	}
}
