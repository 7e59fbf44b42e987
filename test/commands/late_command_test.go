package commands

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

func changeRequest(t *testing.T, text string) *tsov1.ChangeRequest {
	request := new(tsov1.ChangeRequest)
	if err := prototext.Unmarshal([]byte(text), request); err != nil {
		t.Fatal(err)
	}
	return request
}

// script sends a request to the leader as a script with a generated client would. Unless the text sets based_on, the
// request is based on the leader's present position.
func script(r *rig.Rig, text string) codes.Code {
	conn, err := stream.Connect(r.Leader().Address, r.Credentials(), trust.Store)
	r.Must(err)
	defer conn.Close()
	leader, request := tsov1.NewAdminClient(conn), changeRequest(r.T, text)
	if request.BasedOn == nil {
		reached, err := leader.Position(rig.Deadline(r.T, rig.Patience), &tsov1.PositionRequest{})
		r.Must(err)
		request.BasedOn = reached.Position
	}
	_, err = leader.Change(rig.Deadline(r.T, rig.Patience), request)
	return status.Code(err)
}

func TestIDThatReturnsWithAnotherCommandIsRefusedAndStopsNoMember(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	for _, step := range []struct {
		request string
		want    codes.Code
	}{
		{`id: 1 pause_balancer {}`, codes.OK},
		{`id: 1 advance_tenant {tenant: 1 to: 5}`, codes.FailedPrecondition},
		{`id: 1 split_group {group: 1}`, codes.FailedPrecondition},
		{`id: 1 pause_balancer {}`, codes.OK},
		{`id: 2 based_on {} resume_balancer {}`, codes.Aborted},
		{`id: 2 resume_balancer {}`, codes.OK},
	} {
		if got := script(r, step.request); got != step.want {
			t.Errorf("%s: %v; want %v", step.request, got, step.want)
		}
	}
}

func TestCommandThatArrivesAfterItTimedOutUndoesNoLaterOne(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	r.Operate("tenant create 1000")
	path, deliver := stallingPath(t, r.Leader().Address)
	rig.Rejects(t, r.Cluster, "tenant delete 1000 --timeout 2s --store "+path, "gave up waiting")
	r.Operate("tenant create 1000")
	deliver()
	rig.Eventually(t, "the late delete is in the history", func() bool { return strings.Contains(r.Operate("events"), "delete tenants 1000") })
	r.Operate("tenant limit 1000 --requests 1000") // This waits for any transfer of the tenant.
	r.Serves(1000)
}

func TestOperatorsWhoNameTheSameThingsAtOnceAllSucceed(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true, Balanced: true})
	var operators sync.WaitGroup
	for range 4 {
		for _, text := range []string{
			`move_tenants {tenants: 1 to: 2}`, `move_tenants {tenants: [1, 2] to: 3}`, `pin_groups {groups: 2}`, `unpin_groups {groups: [2, 3]}`,
			`pause_balancer {}`, `resume_balancer {}`, `rebalance {}`,
		} {
			request := changeRequest(t, text)
			operators.Go(func() {
				if _, err := (admin.Client{Members: r.Store()}).Change(rig.Deadline(t, rig.Patience), request); err != nil {
					t.Errorf("%s: %v", text, err)
				}
			})
		}
	}
	operators.Wait()
}

// stallingPath forwards one HTTP/2 connection to an address. From the first call whose request is not empty, it holds
// back all that the caller sends, as TCP does while a route is down. The function that it returns delivers that call.
func stallingPath(t *testing.T, to string) (address string, deliver func()) {
	const prefaceBytes, headerBytes, emptyRequestBytes, dataFrame, headersFrame = 24, 9, 5, 0, 1
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	mended := make(chan struct{})
	go func() {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		defer caller.Close()
		member, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer member.Close()
		go io.Copy(caller, member)
		io.CopyN(member, caller, prefaceBytes)
		var held []byte // A call's headers wait for its request.
		for header := make([]byte, headerBytes); ; {
			if _, err := io.ReadFull(caller, header); err != nil {
				return
			}
			body, _ := io.ReadAll(io.LimitReader(caller, int64(header[0])<<16|int64(header[1])<<8|int64(header[2])))
			kind, inCall := header[3], held != nil
			held = append(append(held, header...), body...)
			switch {
			case kind == dataFrame && len(body) > emptyRequestBytes && !isDryRun(body[emptyRequestBytes:]):
				<-mended
				member.Write(held)
				<-t.Context().Done()
				return
			case kind == dataFrame || kind != headersFrame && !inCall:
				member.Write(held)
				held = nil
			}
		}
	}()
	return listener.Addr().String(), func() { close(mended) }
}

func isDryRun(message []byte) bool {
	var request tsov1.ChangeRequest
	return proto.Unmarshal(message, &request) == nil && request.DryRun
}
