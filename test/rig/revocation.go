package rig

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	wirebytes "encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// ServeFromAnotherHistory gives each client one value in each of some replies. It does so in the server's place, which it
// then leaves.
func (s *Theft) ServeFromAnotherHistory(replies []wire.Reply, clients ...map[string]*tso.Client) {
	for _, other := range Without(s.Servers(), s.Server) { // No standby may answer first.
		other.Pause()
		defer other.Resume()
	}
	s.Server.Kill()
	var reply atomic.Pointer[wire.Reply]
	reply.Store(&replies[0])
	answer := func(wire.Request) wire.Reply { return *reply.Load() }
	defer s.AnswerAt(s.Server.Address, answer).Close()
	_, streams := AnswerStreamsAt(s.T, s.Key, s.Server.Address, answer)
	defer streams.Stop()
	for _, next := range replies {
		reply.Store(&next)
		for _, some := range clients {
			for name, client := range some {
				if got, err := client.Next(Deadline(s.T, Promise), 1); got != tso.Timestamp(next.First) {
					s.T.Fatalf("the client of %s got %d, %v, and not the stand-in's value", name, got, err)
				}
			}
		}
	}
}

func (s *Theft) Plant(milestone ids.Milestone) {
	busy, idle := s.EachTransport(), s.EachTransport()
	s.ServeFromAnotherHistory([]wire.Reply{{Verdict: wire.Issued, First: 1, Milestone: milestone}}, busy, idle)
	for _, client := range busy {
		defer KeepCalling(client)()
	}
	s.Revoke()
	for _, clients := range []map[string]*tso.Client{busy, idle} {
		for _, client := range clients {
			s.ExpectTrueValue(client)
		}
	}
}

// In these tests the thief of stolen_server_test.go keeps the server's address.

// EachTransport returns two clients that have been served, one by datagrams and one on streams.
func (r *Rig) EachTransport() map[string]*tso.Client {
	certificates := tso.WithCertificates(r.Credentials().Dir())
	clients := map[string]*tso.Client{"datagrams": r.DialDormant(certificates), "streams": r.DialDormant(certificates, tso.WithStreamsOnly())}
	for _, client := range clients {
		assert.Must(client.Next(Deadline(r.T, Promise), 1))
	}
	return clients
}

const (
	// FilesReloaded is longer than a process goes on using certificates that have been replaced.
	FilesReloaded = 1200 * time.Millisecond
	// ThiefsPatience is how long a thief waits for an answer. On a slow machine a shorter wait can only miss a failure.
	ThiefsPatience = 300 * time.Millisecond

	TakeTimestamp = "POST /v1/tenants/1/timestamps"
)

func CertificatesOf(p *cluster.Process) string { return p.Args[slices.Index(p.Args, "--tls")+1] }

func CertificateIn(dir string) string { return filepath.Join(dir, trust.CertificateFile) }

// WithholdRevokedFiles leaves the processes with only the store to go by, as if nobody had copied revoked.crt to them.
func WithholdRevokedFiles(c *cluster.Cluster) {
	for _, p := range slices.Concat(c.Members(), c.Servers()) {
		assert.NoError(os.RemoveAll(filepath.Join(CertificatesOf(p), trust.RevokedFile)))
	}
}

// Steal copies a directory of credentials.
func (r *Rig) Steal(dir string) *trust.Credentials {
	copied := r.T.TempDir()
	return LoadCredentials(copied, os.CopyFS(copied, os.DirFS(dir)))
}

// Revoke revokes a certificate, and then requires each way in to be shut within the promised time.
func (r *Rig) Revoke(file string, ways map[string]func() (open bool), flags ...string) {
	r.T.Helper()
	for what, open := range ways {
		Eventually(r.T, "the thief gets in by "+what, open)
	}
	r.Operate("cert revoke %s %s", file, strings.Join(flags, " "))
	WithholdRevokedFiles(r.Cluster)
	late := time.Now().Add(Promise)
	for what, open := range ways {
		for began := time.Now(); open(); began = time.Now() {
			if began.After(late) {
				r.T.Fatalf("%v after the revocation, the thief still gets in by %s", Promise, what)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// FetchJSON makes a call at a member, and decodes the answer. It reports whether there was one.
func FetchJSON(via http.RoundTripper, member, path string, answer any) bool {
	response, err := (&http.Client{Transport: via, Timeout: Patience}).Post("https://"+member+path, "", nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(answer) == nil
}

// LinkProtocol is the ALPN name of a link between peers, and linkAccepted is the first byte that comes back on one.
const LinkProtocol, LinkAccepted = "tso-peer", "\xf5"

// OpenLink opens a link to a member as a peer would, but does not care who answers. It returns the first secrets that
// the member sends, and the connection. Both are nil if the member refuses.
func OpenLink(as *trust.Credentials, member string) ([]ticket.Secret, net.Conn) {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{LinkProtocol}}
	if as != nil {
		config.GetClientCertificate = as.Dialing(member, trust.Store).GetClientCertificate
	}
	conn, err := tls.Dial("tcp", member, config)
	if err != nil {
		return nil, nil
	}
	conn.SetDeadline(time.Now().Add(Patience))
	if as == nil || !assert.Must(as.Self()).Role.In(trust.Process) {
		conn.SetDeadline(time.Now().Add(ThiefsPatience)) // The member waits for this caller to speak first.
	}
	var shared ticket.Shared
	if _, err := conn.Read(make([]byte, 1)); err != nil || json.NewDecoder(conn).Decode(&shared) != nil {
		conn.Close()
		return nil, nil
	}
	return shared.Secrets, conn
}

// Secrets returns all that the members send to the holder of some credentials. It skips a member that refuses.
func (r *Rig) Secrets(as *trust.Credentials) (all []ticket.Secret) {
	for _, member := range r.Store() {
		if secrets, conn := OpenLink(as, member); conn != nil {
			conn.Close()
			all = append(all, secrets...)
		}
	}
	return all
}

// Forge makes a ticket for all tenants from a secret, as docs/protocol.md lays it out.
func Forge(secret ticket.Secret) ticket.Issued {
	var b []byte
	for _, field := range []uint64{uint64(secret.ID), 7, 1 << 60, 7} {
		b = wirebytes.BigEndian.AppendUint64(b, field)
	}
	b = append(b, 0)
	mac := hmac.New(sha256.New, secret.Servers)
	mac.Write(b)
	return ticket.Issued{Ticket: b, ServersKey: mac.Sum(nil)}
}

// ByTicket returns a function that reports whether any server answers a request under a ticket. An empty reply does
// not count, since it only says that the ticket is no longer served.
func (r *Rig) ByTicket(issued ticket.Issued) func() bool {
	return func() bool { return r.LongestReply(issued) > wire.EnvelopeBytes }
}

// LongestReply sends every server a request under a ticket, and returns the size of the longest reply.
func (r *Rig) LongestReply(issued ticket.Issued) (longest int) {
	key := assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(issued.ServersKey))))
	head, nonce := append([]byte{0xf8, 2}, issued.Ticket...), make([]byte, key.NonceSize())
	envelope := key.Seal(slices.Concat(head, nonce), nonce, wire.EncodeRequests(nil, 0, wire.Request{ID: 1, Tenant: 1, Count: 1}), head)
	socket := assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	for _, p := range r.Servers() {
		socket.WriteTo(envelope, assert.Must(net.ResolveUDPAddr("udp", p.Address)))
	}
	socket.SetDeadline(time.Now().Add(ThiefsPatience))
	for {
		size, err := socket.Read(make([]byte, wire.MaxDatagramBytes))
		if err != nil {
			return longest
		}
		longest = max(longest, size)
	}
}

// Plant takes a member's place until the servers accept a secret.
func (r *Rig) Plant(secret ticket.Secret, as *cluster.Process) {
	as.Kill()
	config := LoadCredentials(CertificatesOf(as), nil).Accepting()
	config.NextProtos = []string{LinkProtocol}
	impostor := tls.NewListener(assert.Must(net.Listen("tcp", as.Address)), config)
	go func() {
		for conn, err := impostor.Accept(); err == nil; conn, err = impostor.Accept() {
			go func() {
				defer conn.Close()
				conn.SetDeadline(time.Now().Add(2 * time.Second))
				fmt.Fprintf(conn, "%s%s\n", LinkAccepted, assert.Must(json.Marshal(ticket.Shared{Secrets: []ticket.Secret{secret}})))
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	Eventually(r.T, "a server accepts the planted secret", r.ByTicket(Forge(secret)))
	r.Must(impostor.Close())
	r.Restart(as)
}

// In these tests a thief with one server's key answers at that server's address for a moment. The operator then does what
// docs/security.md asks: revokes the key, takes the address back, and starts the server with a new certificate.

var EndOfTime = ids.Position{Term: math.MaxUint64, Revision: math.MaxUint64}

// Theft is a cluster in which the key of tenant 1's primary has been stolen.
type Theft struct {
	*Rig
	Server  *cluster.Process
	Key     *trust.Credentials
	Secrets []ticket.Secret
	Client  *tso.Client // An honest client, which has been served for tenant 1.
	Last    tso.Timestamp
}

func StealServer(t *testing.T, config cluster.Config) *Theft {
	LongTest(t)
	t.Parallel()
	config.Secure, config.Servers, config.MemberFlags = true, 4, []string{"--group-size", "0"}
	r := &Rig{Cluster: StartCluster(t, config), T: t}
	r.Operate("init --groups 4 --tenants 8")
	r.Operate("balancer pause")
	s := &Theft{Rig: r, Server: r.Process(r.StatusNow().GroupOf(1).Primary), Client: r.Dial(tso.WithCertificates(r.Credentials().Dir()))}
	s.Last = assert.Must(s.Client.Next(Deadline(t, Promise), 1))
	s.Key = r.Steal(CertificatesOf(s.Server))
	s.Secrets = r.Secrets(s.Key)
	return s
}

// AnswerAt answers clients' datagrams at an address, with keys derived from the stolen secrets.
func (s *Theft) AnswerAt(address string, answer func(wire.Request) wire.Reply) *net.UDPConn {
	socket := assert.Must(net.ListenUDP("udp", assert.Must(net.ResolveUDPAddr("udp", address))))
	s.T.Cleanup(func() { socket.Close() })
	go func() {
		const head = 2 + 33 // The ticket is for all tenants.
		for b := make([]byte, wire.MaxDatagramBytes); ; {
			size, from, err := socket.ReadFromUDP(b)
			if err != nil {
				return
			}
			for _, secret := range s.Secrets {
				if size < head+28 || b[0] != 0xf8 {
					break
				}
				mac := hmac.New(sha256.New, secret.Servers)
				mac.Write(b[2:head])
				key := assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(mac.Sum(nil)))))
				plain, err := key.Open(nil, b[head:head+12], b[head+12:size], b[:head])
				if err != nil {
					continue
				}
				requests, _, _ := wire.ParseRequests(nil, plain)
				var replies wire.ReplyEncoder
				replies.Reset(nil)
				for _, request := range requests {
					reply := answer(request)
					reply.ID, reply.Cluster = request.ID, request.Cluster
					replies.Add(&reply, wire.FullRoom)
				}
				front, nonce := append([]byte{0xf9, 2}, b[10:18]...), make([]byte, 12)
				rand.Read(nonce)
				socket.WriteToUDP(key.Seal(slices.Concat(front, nonce), nonce, replies.Finish(), front), from)
				break
			}
		}
	}()
	return socket
}

// Revoke is the operator's part. The thief has left the server's address.
func (s *Theft) Revoke() {
	s.Operate("cert revoke %s", CertificateIn(s.Key.Dir()))
	assert.Must(s.Certify(trust.Identity{Role: trust.Server, Name: s.Server.Address}))
	s.Restart(s.Server)
	time.Sleep(Promise) // The time in which a revocation takes effect.
	fresh := s.Dial(tso.WithCertificates(s.Credentials().Dir()))
	s.Last = assert.Must(fresh.Next(Deadline(s.T, Promise), 1)) // The cluster itself is well.
}

func (s *Theft) ExpectServed(tenant tso.TenantID) {
	if _, err := s.Client.Next(Deadline(s.T, Promise), tenant); err != nil {
		s.T.Errorf("long after the revocation, the honest client still gets: %v", err)
	}
}

func (s *Theft) MisleadOnce(answer func(wire.Request) wire.Reply) {
	s.Server.Kill()
	socket := s.AnswerAt(s.Server.Address, answer)
	s.Client.Next(Deadline(s.T, time.Second), 1)
	time.Sleep(200 * time.Millisecond)
	socket.Close()
}

// KeepCalling calls for tenant 1 twenty times a second, as a database would. It returns a function that stops that.
func KeepCalling(client *tso.Client) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			client.Next(ctx, 1)
		}
	}()
	return func() { cancel(); <-done }
}

type FalseOracle struct {
	tsov1.UnimplementedOracleServer
	Answer func(wire.Request) wire.Reply
}

func (o FalseOracle) ReserveStream(stream tsov1.Oracle_ReserveStreamServer) error {
	for {
		p, err := stream.Recv()
		if err != nil {
			return err
		}
		request := convert.RequestFromProto(p)
		reply := o.Answer(request)
		reply.ID, reply.Cluster = request.ID, cmp.Or(reply.Cluster, request.Cluster)
		stream.Send(convert.ReplyToProto(reply))
	}
}

// AnswerStreamsAt answers clients' streams at an address, with a stolen certificate. Closing the listener gives the
// address up, and keeps the streams that are open.
func AnswerStreamsAt(t *testing.T, key *trust.Credentials, address string, answer func(wire.Request) wire.Reply) (net.Listener, *grpc.Server) {
	listener := assert.Must(net.Listen("tcp", address))
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: key.Accepting().Certificates})))
	tsov1.RegisterOracleServer(server, FalseOracle{Answer: answer})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener, server
}

func (s *Theft) ExpectTrueValue(client *tso.Client) {
	s.T.Helper()
	if got, err := client.Next(Deadline(s.T, Promise), 1); got <= s.Last {
		s.T.Errorf("after the revocation, the honest client got %d, %v, after %d had been issued", got, err, s.Last)
	}
}
