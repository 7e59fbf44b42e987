package rig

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

// ProbeClient is the ID, in the history, of all who ask through a probe.
const ProbeClient = 102

// Probe asks once, in some protocol, for a timestamp of tenant 1. It returns zero if it gets none.
type Probe func(context.Context) uint64

// ask uses a probe, and puts any timestamp in the history.
func (r *Rig) ask(through Probe) uint64 {
	sent := bench.Now()
	timestamp := through(Deadline(r.T, Patience))
	if timestamp != 0 {
		r.Record(history.Call{Client: ProbeClient, Tenant: 1, Sent: sent, First: timestamp, Count: 1})
	}
	return timestamp
}

// askUntilServed repeats a probe for as long as the promise allows.
func (r *Rig) askUntilServed(what string, through Probe) uint64 {
	r.T.Helper()
	for ctx := Deadline(r.T, Promise); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if timestamp := r.ask(through); timestamp != 0 {
			return timestamp
		}
	}
	r.T.Fatalf("%s gave no timestamp within %v", what, Promise)
	return 0
}

// Direct is a request that only the primary answers.
var Direct = wire.Request{ID: 1, Tenant: 1, Count: 1, Mode: wire.Direct}

// Forwarded returns a request that any server answers, by asking the primary if it must.
func Forwarded(request wire.Request) wire.Request {
	request.Mode = wire.Forward
	return request
}

// ViaStandby returns a request that tells a standby that the primary does not answer the sender.
func (r *Rig) ViaStandby(request wire.Request, standby *cluster.Process) wire.Request {
	var route wire.Route
	Eventually(r.T, "the standby names the primary", func() bool {
		route = Exchange(r.T.Context(), standby, request).Route
		return route.Group != 0
	})
	request.Mode, request.Group, request.Seen = wire.Standby, route.Group, route.Seen
	return request
}

// Exchange sends one datagram from a socket of its own. It returns the zero Reply if none comes.
func Exchange(ctx context.Context, p *cluster.Process, request wire.Request) (reply wire.Reply) {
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

func ByDatagram(p *cluster.Process, request wire.Request) Probe {
	return func(ctx context.Context) uint64 { return uint64(Exchange(ctx, p, request).First) }
}

func (r *Rig) ByStream(p *cluster.Process, request wire.Request) Probe {
	stream := r.OpenStream(p)
	return func(context.Context) uint64 {
		stream.Send(convert.RequestToProto(request)) // If it fails, so does Recv.
		reply, _ := stream.Recv()
		return reply.GetFirst()
	}
}

func (r *Rig) ByUnaryCall(p *cluster.Process) Probe {
	client := tsov1.NewOracleClient(r.DialGRPC(p))
	return func(ctx context.Context) uint64 {
		reply, _ := client.Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1})
		return reply.GetFirst()
	}
}

func ByHTTP(p *cluster.Process) Probe {
	url := TimestampsURL(p.Address, 1)
	return func(ctx context.Context) uint64 {
		if a := PostOnce(ctx, url); a.Status == http.StatusOK {
			return a.First
		}
		return 0
	}
}

// ByPD speaks as TiKV's client does.
func (r *Rig) ByPD(p *cluster.Process) Probe {
	conn := r.DialGRPC(p)
	return func(ctx context.Context) uint64 {
		stream, err := OpenPD(ctx, conn)
		if err != nil {
			return 0
		}
		defer stream.CloseSend()
		stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // If it fails, so does Recv.
		reply, _ := stream.Recv()
		return uint64(reply.GetTimestamp().GetPhysical())*uint64(stamp.Millisecond) + uint64(reply.GetTimestamp().GetLogical())
	}
}

// ByLibrary runs the client library on a machine, with the flags of test/asker. It retries until it is served.
func (r *Rig) ByLibrary(on *faulty.Machine, flags ...string) Probe {
	asker, err := faultyAsker()
	r.Must(err)
	life, kill := context.WithCancel(r.T.Context())
	cmd := exec.CommandContext(life, asker, append(flags, r.Store()...)...)
	cmd.Env, cmd.Stderr = slices.Concat(os.Environ(), Environment, []string{on.Env()}), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	r.Must(errors.Join(inErr, outErr, cmd.Start()))
	r.T.Cleanup(func() { kill(); cmd.Wait() })
	return func(ctx context.Context) (timestamp uint64) {
		defer context.AfterFunc(ctx, kill)()
		fmt.Fprintln(in)
		if _, err := fmt.Fscanln(out, &timestamp); err != nil {
			r.T.Errorf("the library, with %q, was never served: %v", flags, err)
		}
		return timestamp
	}
}
