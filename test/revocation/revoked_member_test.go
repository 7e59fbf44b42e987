package revocation

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// poseAsCluster gives out tickets at an address, and answers their datagrams there, both as the store and as a server.
func poseAsCluster(t *testing.T, member *trust.Credentials, address string, cluster uint64) {
	key := make([]byte, 32)
	issued := ticket.Issued{Ticket: make([]byte, 33), ServersKey: key, StoreKey: key, LifeMillis: time.Hour.Milliseconds(), Current: true}
	tickets := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(issued)
	})}
	go tickets.Serve(tls.NewListener(assert.Must(net.Listen("tcp", address)), member.Accepting()))
	socket := assert.Must(net.ListenUDP("udp", assert.Must(net.ResolveUDPAddr("udp", address))))
	t.Cleanup(func() { tickets.Close(); socket.Close() })

	aead := assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(key))))
	send := func(kind byte, datagram []byte, to *net.UDPAddr) {
		front, nonce := append([]byte{kind, 2}, make([]byte, 8)...), make([]byte, 12)
		rand.Read(nonce)
		socket.WriteToUDP(aead.Seal(slices.Concat(front, nonce), nonce, datagram, front), to)
	}
	route := wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: 1, Seen: rig.EndOfTime, Members: []ids.Address{ids.Address(address)}}}
	go func() {
		const head = 2 + 33
		for b := make([]byte, wire.MaxDatagramBytes); ; {
			size, from, err := socket.ReadFromUDP(b)
			if err != nil {
				return
			}
			if b[0] == ticket.Kind && b[1] == 1 { // It answers a ping as a current member, so that clients turn to it first.
				socket.WriteToUDP(slices.Concat([]byte{ticket.Kind, 0x81}, b[2:10], []byte{1}), from)
				continue
			}
			plain, err := aead.Open(nil, b[head:head+12], b[head+12:max(size, head+12)], b[:head])
			if err != nil {
				continue
			}
			if len(plain) == 8 {
				send(0xfa, append(plain, 1), from)
				continue
			}
			requests, _, _ := wire.ParseRequests(nil, plain)
			for kind, reply := range map[byte]wire.Reply{0xfa: route, 0xf9: falseValue} {
				var replies wire.ReplyEncoder
				replies.Reset(nil)
				for _, request := range requests {
					reply.ID, reply.Cluster = request.ID, ids.ClusterID(cluster)
					replies.Add(&reply, wire.FullRoom)
				}
				send(kind, replies.Finish(), from)
			}
		}
	}()
}

// The client reaches only the thief, who has a revoked member's key and that member's address.
func TestRevokedMemberCannotAnswerAClient(t *testing.T) {
	for name, test := range map[string]struct{ copied, streams bool }{
		"on streams, with revoked.crt": {true, true}, "on streams, without it": {false, true},
		"by datagram, with revoked.crt": {true, false}, "by datagram, without it": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			wait := time.Second
			if !test.copied {
				rig.LongTest(t)
				wait = rig.Promise
			}
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
			member, dir := rig.Without(r.Members(), r.Leader())[0], assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "honest"}))
			key := r.Steal(rig.CertificatesOf(member))
			member.Kill()
			r.Operate("cert revoke %s", rig.CertificateIn(key.Dir()))
			if !test.copied {
				r.Must(os.Remove(filepath.Join(dir, trust.RevokedFile)))
			}
			options := []tso.Option{tso.WithCertificates(dir)}
			if test.streams {
				options = append(options, tso.WithStreamsOnly())
				rig.AnswerStreamsAt(t, key, member.Address, func(wire.Request) wire.Reply { return falseValue })
			} else {
				poseAsCluster(t, key, member.Address, 1)
			}
			client := assert.Must(tso.Dial(t.Context(), []string{member.Address}, options...))
			defer client.Close()
			if got, err := client.Next(rig.Deadline(t, wait), 1); err == nil {
				t.Errorf("the client got %d from a revoked member", got)
			}
		})
	}
}

// The clients have been served, and then hear only the thief. The others have revoked its key.
func TestRevokedMemberThatHidesTheOthersCannotAnswerARunningClient(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	busy, idle := r.EachTransport()["datagrams"], r.EachTransport()["datagrams"]
	member := rig.Without(r.Members(), r.Leader())[0]
	key := r.Steal(rig.CertificatesOf(member))
	member.Kill()
	r.Operate("cert revoke %s", rig.CertificateIn(key.Dir()))
	rig.KillAll(r.Processes())
	poseAsCluster(t, key, member.Address, busy.Cluster())
	defer rig.KeepCalling(busy)()
	time.Sleep(rig.Promise)
	for name, client := range map[string]*tso.Client{"busy": busy, "idle": idle} {
		if got, err := client.Next(rig.Deadline(t, rig.Promise), 1); err == nil {
			t.Errorf("the %s client got %d from a revoked member", name, got)
		}
	}
}

// stealMember revokes a follower's key. It returns the key, the member's address, and the certificates of a client that
// has not heard of the revocation.
func stealMember(t *testing.T) (r *rig.Rig, member *cluster.Process, key *trust.Credentials, dir string) {
	r = &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	member, dir = rig.Without(r.Members(), r.Leader())[0], assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "honest"}))
	key = r.Steal(rig.CertificatesOf(member))
	member.Kill()
	r.Operate("cert revoke %s", rig.CertificateIn(key.Dir()))
	r.Must(os.Remove(filepath.Join(dir, trust.RevokedFile)))
	return r, member, key, dir
}

// The thief has gone again by the time of the second call.
func TestRevokedMemberCannotStopAClient(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, member, key, dir := stealMember(t)
	_, thief := rig.AnswerStreamsAt(t, key, member.Address, func(wire.Request) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Membership: 1, Route: wire.Route{Seen: rig.EndOfTime, Members: []ids.Address{"127.0.0.1:1"}}}
	})
	client := r.Dial(tso.WithCertificates(dir), tso.WithStreamsOnly())
	for _, p := range rig.Without(r.Members(), member) {
		p.Pause()
	}
	client.Next(rig.Deadline(t, rig.Promise), 1)
	thief.Stop()
	for _, p := range r.Members() {
		p.Resume()
	}
	if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
		t.Errorf("10 s after the thief has left: %v", err)
	}
}

// At first the client hears only the thief. The thief is still there when the other members return.
func TestRevokedMemberThatStaysCannotStopAClient(t *testing.T) {
	rig.LongTest(t)
	var changes atomic.Uint64
	for name, lie := range map[string]func(self string) wire.Reply{
		"the tenant is unknown":   func(string) wire.Reply { return wire.Reply{Verdict: wire.UnknownTenant} },
		"the tenant is forbidden": func(string) wire.Reply { return wire.Reply{Verdict: wire.Forbidden} },
		"it is the only member": func(self string) wire.Reply {
			route := wire.Route{Seen: ids.Position{Term: changes.Add(1)}, Members: []ids.Address{ids.Address(self)}}
			return wire.Reply{Verdict: wire.Redirected, Membership: 1, Route: route}
		},
		"its own ticket and cluster": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, member, key, dir := stealMember(t)
			options := []tso.Option{tso.WithCertificates(dir)}
			if lie == nil {
				poseAsCluster(t, key, member.Address, 1)
			} else {
				options = append(options, tso.WithStreamsOnly())
				rig.AnswerStreamsAt(t, key, member.Address, func(wire.Request) wire.Reply { return lie(member.Address) })
			}
			honest := rig.Without(r.Members(), member)
			for _, p := range honest {
				p.Pause()
			}
			client := r.Dial(options...)
			if got, err := client.Next(rig.Deadline(t, rig.Promise), 1); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the client got %d, %v from a revoked member", got, err)
			}
			for _, p := range honest {
				p.Resume()
			}
			began := time.Now()
			if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
				t.Errorf("10 s after the other members returned: %v", err)
			}
			t.Logf("served after %v", time.Since(began))
		})
	}
}

// yesMan says that every command has succeeded.
type yesMan struct{ tsov1.UnimplementedAdminServer }

func (yesMan) Position(context.Context, *tsov1.PositionRequest) (*tsov1.PositionResponse, error) {
	return &tsov1.PositionResponse{}, nil
}

func (yesMan) Change(context.Context, *tsov1.ChangeRequest) (*tsov1.ChangeResponse, error) {
	return &tsov1.ChangeResponse{}, nil
}

func (yesMan) Revoked(context.Context, *tsov1.RevokedRequest) (*tsov1.RevokedResponse, error) {
	return &tsov1.RevokedResponse{Revocations: &tsov1.Revocations{Current: true}}, nil
}

func (yesMan) Status(context.Context, *tsov1.StatusRequest) (*tsov1.StatusResponse, error) {
	return &tsov1.StatusResponse{Json: "{}"}, nil
}

func (yesMan) Backup(context.Context, *tsov1.BackupRequest) (*tsov1.BackupResponse, error) {
	return &tsov1.BackupResponse{}, nil
}

// lieToOperator puts a yesMan at a revoked member's address. It returns an operator who has not heard of the revocation, and a
// function that pauses the other members.
func lieToOperator(t *testing.T) (_ *rig.Rig, operator admin.Client, hideOthers func()) {
	r, member, key, _ := stealMember(t)
	dir := assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "uninformed"}))
	r.Must(os.Remove(filepath.Join(dir, trust.RevokedFile)))
	thief := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: key.Accepting().Certificates})))
	tsov1.RegisterAdminServer(thief, yesMan{})
	go thief.Serve(assert.Must(net.Listen("tcp", member.Address)))
	t.Cleanup(thief.Stop)
	return r, admin.Client{Members: r.Store(), Credentials: assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler)))}, func() {
		for _, p := range rig.Without(r.Members(), member) {
			p.Pause()
		}
	}
}

func TestRevokedMemberCannotLieToAnOperator(t *testing.T) {
	t.Parallel()
	_, operator, hideOthers := lieToOperator(t)
	if file, err := operator.Backup(rig.Deadline(t, rig.Patience)); len(file) == 0 {
		t.Errorf("the backup is empty: %v", err)
	}
	hideOthers()
	if _, err := operator.Change(rig.Deadline(t, 3*time.Second), &tsov1.ChangeRequest{}); err == nil {
		t.Error("a change succeeded, though only the thief has answered")
	}
}

func TestBackupIsTrueThoughOnlyARevokedMemberAnswers(t *testing.T) {
	t.Parallel()
	_, operator, hideOthers := lieToOperator(t)
	hideOthers()
	if _, err := operator.Backup(rig.Deadline(t, 3*time.Second)); err == nil {
		t.Error("the operator took the thief's backup")
	}
}

func TestStatusThatOnlyARevokedMemberGivesIsMarked(t *testing.T) {
	t.Parallel()
	_, operator, hideOthers := lieToOperator(t)
	for _, address := range operator.Members { // The thief names no other member, and the rest do.
		command := admin.Client{Members: []string{address}, Credentials: operator.Credentials}.Remembering()
		status, err := command.Status(rig.Deadline(t, rig.Patience))
		if ofThief := len(status.Servers) == 0; err != nil || command.Unvetted() != ofThief {
			t.Errorf("the status is the thief's: %v, and is marked: %v; %v", ofThief, command.Unvetted(), err)
		}
	}
	hideOthers()
	command := operator.Remembering()
	if status, err := command.Status(rig.Deadline(t, rig.Patience)); err != nil || !status.Unconfirmed && !command.Unvetted() {
		t.Errorf("with the others silent, the thief's status is not marked: %v", err)
	}
}

func TestNoReadSucceedsThoughOnlyARevokedMemberAnswers(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, operator, hideOthers := lieToOperator(t)
	hideOthers()
	for command, mention := range map[string]string{
		"status": "one member's word", "status --json": "one member's word", "server list --stale-ok": "one member's word",
		"server list": "gave up waiting",
	} {
		rig.Rejects(t, r.Cluster, command+" --timeout 5s --tls "+operator.Credentials.Dir(), mention)
	}
	operator.LeaderOnly = true
	if _, err := operator.Status(rig.Deadline(t, rig.Promise)); err == nil {
		t.Error("the operator took the thief's status")
	}
}

// No member is current, so none can clear another. But two of them still answer for each other.
func TestStatusSucceedsUnderTLSWhileHalfOfTheMembersAreDown(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	rig.KillAll(r.Members()[2:])
	time.Sleep(ticket.CurrentFor)
	r.Operate("status")
	r.Operate("status --store %s", r.Store()[0])
}

func TestOperatorWhoReachesOneMemberIsToldHowToGetABackup(t *testing.T) {
	t.Parallel()
	config := rig.Secure
	config.Network = true
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	for _, p := range rig.Without(r.Members(), r.Leader()) {
		r.Network().Cut([]string{cluster.Clients}, []string{p.Address})
	}
	file := filepath.Join(t.TempDir(), "tso.backup")
	rig.Rejects(t, r.Cluster, "backup "+file+" --timeout 2s", "--one-member")
	r.Operate("backup %s --one-member", file)
}

// lastMember passes every revocation check, and sends every call to one server.
type lastMember struct {
	tsov1.UnimplementedOracleServer
	server string
}

func (m lastMember) ReserveStream(stream tsov1.Oracle_ReserveStreamServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		route := wire.Route{Group: 1, Seen: rig.EndOfTime, Members: []ids.Address{ids.Address(m.server)}}
		response := convert.ReplyToProto(wire.Reply{Verdict: wire.Redirected, Cluster: 1, Route: route})
		if request.RevocationCheck {
			response = &tsov1.ReserveStreamResponse{Revocations: &tsov1.Revocations{Current: true}}
		}
		response.Id = request.Id
		stream.Send(response)
	}
}

// The client hears only the thief, who looks like the one member that a partition has left it.
func TestRevokedMemberCannotClearARevokedServer(t *testing.T) {
	rig.LongTest(t)
	_, thief, dir := stealMemberAndServer(t)
	if got, err := askAsNewClient(t, []string{thief}, dir); err == nil {
		t.Errorf("the client got %d from a revoked server", got)
	}
}

// The honest members are within reach, but a new client may hear the thief first.
func TestRevokedMemberCannotClearARevokedServerWhileOthersAnswer(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r, _, dir := stealMemberAndServer(t)
	for range 30 { // Each client picks a member at random for its check.
		if got, err := askAsNewClient(t, r.Store(), dir); err != nil || got == tso.Timestamp(falseValue.First) {
			t.Fatalf("the client got %d and %v; want a timestamp, and not the revoked server's %d", got, err, falseValue.First)
		}
	}
}

func askAsNewClient(t *testing.T, store []string, dir string) (tso.Timestamp, error) {
	client := assert.Must(tso.Dial(t.Context(), store, tso.WithCertificates(dir), tso.WithStreamsOnly()))
	defer client.Close()
	return client.Next(rig.Deadline(t, rig.Promise), 1)
}

// stealMemberAndServer puts a thief with their revoked keys at the addresses of a member and a server. It returns the first
// address, and the certificates of a client that has not heard of the revocations.
func stealMemberAndServer(t *testing.T) (_ *rig.Rig, address, dir string) {
	r, member, key, dir := stealMember(t)
	server := r.Servers()[0]
	serversKey := r.Steal(rig.CertificatesOf(server))
	server.Kill()
	r.Operate("cert revoke %s", rig.CertificateIn(serversKey.Dir()))
	r.Must(os.RemoveAll(filepath.Join(dir, trust.RevokedFile)))
	rig.AnswerStreamsAt(t, serversKey, server.Address, func(wire.Request) wire.Reply { return falseValue })
	thief := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: key.Accepting().Certificates})))
	tsov1.RegisterOracleServer(thief, lastMember{server: server.Address})
	go thief.Serve(assert.Must(net.Listen("tcp", member.Address)))
	t.Cleanup(thief.Stop)
	time.Sleep(rig.Promise)
	return r, member.Address, dir
}

// Asking a second member takes four round trips.
func TestOperatorWhoIsFarFromTheStoreCanMakeAChange(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := rig.Secure
	config.Network = true
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	defer r.Network().Impair([]string{cluster.Clients}, r.Store(), cluster.Condition{Delay: 600 * time.Millisecond})()
	r.Operate("tenant create 2")
}

// An error needs a second member's word, and the first must say where to get it.
func TestClientWithOneMembersAddressIsToldOfAnUnknownTenant(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	for _, options := range [][]tso.Option{nil, {tso.WithStreamsOnly()}} {
		client := assert.Must(tso.Dial(t.Context(), r.Store()[:1], append(options, tso.WithCertificates(r.Credentials().Dir()))...))
		began := time.Now()
		if _, err := client.Next(rig.Deadline(t, rig.Promise), 2); !errors.Is(err, tso.ErrUnknownTenant) {
			t.Errorf("got %v", err)
		}
		t.Logf("told after %v", time.Since(began))
		client.Close()
	}
}

// Two members are silent from the start. Then the two that gave the first vouchers may be the ones that fall silent.
func TestClientsFindTwoMembersToVouchWithinTenSeconds(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := rig.Secure
	config.Members = 6
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	var clients []*tso.Client
	for range 12 {
		certificates := tso.WithCertificates(r.Credentials().Dir())
		clients = append(clients, r.Dial(certificates), r.Dial(certificates, tso.WithStreamsOnly()))
	}
	for silent := range slices.Chunk(r.Members(), 2) {
		for _, p := range silent {
			p.Pause()
		}
		began := time.Now()
		var calls sync.WaitGroup
		for _, client := range clients {
			calls.Go(func() {
				if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
					t.Errorf("with %v silent: %v", silent, err)
				}
			})
		}
		calls.Wait()
		t.Logf("the last was served after %v", time.Since(began))
		for _, p := range silent {
			p.Resume()
		}
		time.Sleep(ticket.CheckLife)
	}
}

// The thief says that its two members are the whole store, and that the others are revoked. The server hears only them at first,
// and has no file that remembers the members.
func TestTwoRevokedMembersCannotMisleadAServerThatStarts(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `after the thief has left`) {
		return
	}
	config := rig.Secure
	config.Members = 6
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 3 --tenants 6")
	stolen, server := rig.Without(r.Members(), r.Leader())[:2], r.Servers()[0]
	honest := rig.Without(rig.Without(r.Members(), stolen[0]), stolen[1])
	said := ticket.Shared{Members: []ids.Address{ids.Address(stolen[0].Address), ids.Address(stolen[1].Address)}}
	for _, p := range honest {
		said.Revoked = append(said.Revoked, ticket.RevocationOf(assert.Must(rig.LoadCredentials(rig.CertificatesOf(p), nil).Self())))
	}
	var impostors []net.Listener
	for _, p := range stolen {
		key := r.Steal(rig.CertificatesOf(p))
		p.Kill()
		r.Operate("cert revoke %s", rig.CertificateIn(key.Dir()))
		accepting := key.Accepting()
		accepting.NextProtos = []string{rig.LinkProtocol}
		impostor := tls.NewListener(assert.Must(net.Listen("tcp", p.Address)), accepting)
		impostors = append(impostors, impostor)
		go func() {
			for conn, err := impostor.Accept(); err == nil; conn, err = impostor.Accept() {
				defer conn.Close()
				go fmt.Fprintf(conn, "%s%s\n", rig.LinkAccepted, assert.Must(json.Marshal(said)))
			}
		}()
	}
	rig.WithholdRevokedFiles(r.Cluster)
	server.Kill()
	r.Must(os.RemoveAll(rig.StateDirOf(server)))
	for _, p := range honest {
		p.Pause()
	}
	r.Must(server.Start())
	time.Sleep(rig.Promise)
	for _, impostor := range impostors {
		impostor.Close()
	}
	for _, p := range honest {
		p.Resume()
	}
	if err := server.WaitReady(rig.Deadline(t, rig.Promise)); err != nil {
		t.Errorf("10 s after the thief has left: %v", err)
	}
}

// Two members are fewer than the promise of service assumes, and enough to clear a server.
func TestClientThatReachesTwoMembersIsServed(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := rig.Secure
	config.Network = true
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	old := r.EachTransport()["datagrams"]
	heal := r.Network().Cut([]string{cluster.Clients}, r.Store()[2:])
	clients := withNewClients(r, old)
	for began := time.Now(); time.Since(began) < rig.Promise; time.Sleep(50 * time.Millisecond) {
		for name, client := range clients {
			if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
				t.Fatalf("the %s client: %v", name, err)
			}
		}
	}
	heal()
	rig.Eventually(t, "calls take datagrams again", func() bool {
		const calls = 50
		before := r.DatagramsAtServers()
		for range calls {
			assert.Must(old.Next(rig.Deadline(t, rig.Promise), 1))
		}
		return r.DatagramsAtServers()-before >= calls
	})
}

// The paused member's kernel still accepts connections, so the clients cannot tell it from one that is busy.
func TestClientThatReachesTwoMembersIsServedWhileAnotherIsPaused(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	config := rig.Secure
	config.Network, config.Members = true, 4
	r := &rig.Rig{Cluster: rig.StartCluster(t, config), T: t}
	r.Operate("init --groups 1 --tenants 1")
	old, followers := r.EachTransport()["datagrams"], rig.Without(r.Members(), r.Leader())
	r.Network().Cut([]string{cluster.Clients}, []string{followers[0].Address})
	followers[2].Pause()
	var calls sync.WaitGroup
	for name, client := range withNewClients(r, old) {
		calls.Go(func() {
			var longest time.Duration
			for began := time.Now(); time.Since(began) < 2*rig.Promise; time.Sleep(50 * time.Millisecond) {
				asked := time.Now()
				if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
					t.Errorf("the %s client: %v", name, err)
					return
				}
				longest = max(longest, time.Since(asked))
			}
			t.Logf("the %s client's longest call took %v", name, longest)
		})
	}
	calls.Wait()
}

func withNewClients(r *rig.Rig, old *tso.Client) map[string]*tso.Client {
	certificates := tso.WithCertificates(r.Credentials().Dir())
	return map[string]*tso.Client{"old": old, "new": r.Dial(certificates), "streaming": r.Dial(certificates, tso.WithStreamsOnly())}
}
