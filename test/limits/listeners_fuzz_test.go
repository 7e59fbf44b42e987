package limits

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	wirebytes "encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

var fuzzTime = flag.Duration("random.time", 3*time.Second, "how long each test of random input lasts")

type mangler struct {
	*rand.Rand
	texts []string
}

func oneOf[T any](m mangler, from ...T) T { return from[m.IntN(len(from))] }

func (m mangler) number() uint64 {
	return oneOf(m, 0, 1, 1, 2, 3, m.Uint64N(70), 65536, 65537, math.MaxUint32, math.MaxInt64, math.MaxUint64, m.Uint64())
}

func (m mangler) value(field protoreflect.FieldDescriptor) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(m.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(m.IntN(7) - 1))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(m.number()))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(int32(m.number()))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(m.number()))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(oneOf(m, m.texts...))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(oneOf(m, m.texts...)))
	case protoreflect.MessageKind:
		return protoreflect.ValueOf(m.message(field.Message()))
	}
	return protoreflect.ValueOf(m.number())
}

func (m mangler) message(kind protoreflect.MessageDescriptor) *dynamicpb.Message {
	message := dynamicpb.NewMessage(kind)
	for _, i := range m.Perm(kind.Fields().Len()) {
		switch field := kind.Fields().Get(i); {
		case m.IntN(3) == 0 || field.IsMap():
		case field.IsList():
			for range m.IntN(4) {
				message.Mutable(field).List().Append(m.value(field))
			}
		default:
			message.Set(field, m.value(field))
		}
	}
	return message
}

func (m mangler) mutate(b []byte) []byte {
	b = slices.Clone(b)
	for range m.IntN(4) {
		switch at := m.IntN(len(b)); m.IntN(4) {
		case 0:
			b = b[:at+1]
		case 1:
			b = slices.Insert(b, at, []byte(oneOf(m, m.texts...))...)
		default:
			b[at] = oneOf(m, 0, 1, 0xff, '%', '/', byte(m.Uint32()))
		}
	}
	return b
}

func allMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j, service := 0, file.Services().Get(i); j < service.Methods().Len(); j++ {
				methods = append(methods, service.Methods().Get(j))
			}
		}
		return true
	})
	slices.SortFunc(methods, func(a, b protoreflect.MethodDescriptor) int {
		return strings.Compare(string(a.FullName()), string(b.FullName()))
	})
	return methods
}

// Every listener gets random calls, damaged HTTP and HTTP/2, and random datagrams, from every role below an operator's.
// Operators' commands are sent as dry runs. The rig then requires that nothing has crashed, and that all are served.
func TestRandomInputToEveryListenerHarmsNobody(t *testing.T) {
	rig.LongTest(t)
	for name, config := range map[string]cluster.Config{"TLS": rig.Secure, "plain": {Lease: rig.LongLease}} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Config: config, Idle: true})
			agent := assert.Must(r.AddAgent(rig.Deadline(t, rig.Patience)))
			m := mangler{rand.New(rand.NewPCG(1, 2)), []string{"", "1", "0", "4294967295", "a:b", r.Servers()[0].Address, r.Store()[0], "é\x00", strings.Repeat("x", 300), "ledgerline.tso.v1.Oracle"}}
			type target struct {
				address string
				as      *trust.Credentials
				conn    *grpc.ClientConn
			}
			roles := []*trust.Credentials{nil}
			if config.Secure {
				roles = append(roles, r.Credentials(), rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "all"})), rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Viewer, Name: "v"})),
					rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "one", Tenants: trust.Tenants{{First: 1, Last: 2}}})), rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"})))
			}
			targets := []target{{address: agent.Address}}
			for _, address := range []string{r.Leader().Address, r.Store()[0], r.Servers()[0].Address} {
				for _, as := range roles {
					targets = append(targets, target{address: address, as: as})
				}
			}
			for i, d := range targets {
				targets[i].conn = assert.Must(stream.Connect(d.address, d.as, trust.Process))
				defer targets[i].conn.Close()
			}
			var issued ticket.Issued
			if config.Secure {
				rig.FetchJSON(cluster.HTTPTransport(roles[4], trust.Store), r.Store()[0], ticket.TicketsPath, &issued)
			}
			socket := assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer socket.Close()
			methods, counts := allMethods(), map[string]int{}
			for end := time.Now().Add(*fuzzTime); time.Now().Before(end); {
				d := oneOf(m, targets...)
				switch m.IntN(8) {
				case 0:
					counts["raw connections"]++
					conn, err := net.Dial("tcp", d.address)
					r.Must(err)
					if d.as != nil {
						config := d.as.Dialing(d.address, trust.Process)
						config.NextProtos = oneOf(m, nil, []string{rig.LinkProtocol}, []string{"h2"})
						conn = tls.Client(conn, config)
					}
					head := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: localhost\r\n%s", oneOf(m, "GET", "POST", "POST", "HEAD", "CONNECT", "OPTIONS"),
						oneOf(m, "/", "/?tenant=1", "/?group=1&events=move", "/?find=g", "/metrics", "/readyz", "/v1/tickets", "/v1/tenants/1/timestamps?count=65536", "/healthz/../metrics", "*"),
						oneOf(m, "\r\n", "Content-Length: 2\r\n\r\n{}", "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n2\r\n{}\r\n0\r\nA: b\r\n\r\n"))
					method := oneOf(m, tsov1.Oracle_ReserveStream_FullMethodName, "/grpc.health.v1.Health/Check", "/tsopb.TSO/Tso")
					conn.SetDeadline(time.Now().Add(20 * time.Millisecond))
					conn.Write(m.mutate(oneOf(m, []byte(head), []byte(head), hoard{calls: 2, method: method, messages: 1}.bytes(), append([]byte{0xf5, 9, 1}, make([]byte, 40)...))))
					io.CopyN(io.Discard, conn, 1)
					conn.Close()
				case 1, 2:
					for range 20 {
						counts["datagrams"]++
						b := wire.EncodeRequests(nil, oneOf(m, 0, 600), slices.Repeat([]wire.Request{{
							ID: 1, Tenant: 1, Count: uint32(m.number()), Mode: wire.Mode(m.IntN(5)), Acknowledge: m.IntN(2) == 0,
						}}, 1+m.IntN(4))...)
						b = m.mutate(b[:len(b)-4])
						b = wirebytes.BigEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
						if config.Secure {
							key := assert.Must(cipher.NewGCM(assert.Must(aes.NewCipher(oneOf(m, issued.ServersKey, issued.StoreKey)))))
							head, nonce := append([]byte{0xf8, 2}, issued.Ticket...), make([]byte, 12)
							b = key.Seal(slices.Concat(head, nonce), nonce, b, head)
						}
						if m.IntN(4) == 0 {
							b = m.mutate(append(oneOf(m, nil, []byte{0xfb}, []byte{0xf5, 0x83}, []byte{0xf5, 0x82}, []byte{0xfb, 0xf5, 0x83}), b...))
						}
						socket.WriteTo(b, assert.Must(net.ResolveUDPAddr("udp", d.address)))
					}
				default:
					method := oneOf(m, methods...)
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
					call, err := d.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
					if err == nil {
						for range oneOf(m, 0, 1, 1, 1, 1, 3) {
							request := m.message(method.Input())
							if dryRun := method.Input().Fields().ByName("dry_run"); dryRun != nil {
								request.Set(dryRun, protoreflect.ValueOf(true))
							}
							call.SendMsg(request)
						}
						call.CloseSend()
						err = call.RecvMsg(dynamicpb.NewMessage(method.Output()))
					}
					cancel()
					counts[fmt.Sprint("calls answered: ", err == nil)]++
				}
			}
			t.Log(counts)
			for _, p := range append(r.Processes(), agent) {
				if !p.Running() || bytes.Contains([]byte(p.Log()), []byte("panic")) {
					t.Errorf("%v crashed", p)
				}
			}
		})
	}
}

// A false store answers the Go client, in datagrams and on streams, with any verdict and with addresses of any kind.
func TestRandomRepliesCrashNoGoClient(t *testing.T) {
	rig.LongTest(t)
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	self := listener.Addr().String()
	socket := assert.Must(net.ListenUDP("udp", assert.Must(net.ResolveUDPAddr("udp", self))))
	defer socket.Close()
	var mu sync.Mutex
	var replies int
	m := mangler{rand.New(rand.NewPCG(3, 4)), []string{self, self, self, self, self, "", ":", ":1", "%", "%zz:1", "[::1%x]:1", "[::]:0", "\x00:1", "a:b:c", "127.0.0.1:99999", "?#/:1", "unix:/x"}}
	answer := func(wire.Request) wire.Reply {
		mu.Lock()
		defer mu.Unlock()
		replies++
		reply := wire.Reply{
			Verdict: oneOf(m, wire.Issued, wire.Redirected, wire.Verdict(m.IntN(10))), Reason: wire.Reason(m.IntN(14)), Membership: uint8(m.IntN(3)),
			First: stamp.Timestamp(m.number()), Forwarded: m.IntN(2) == 0, Held: time.Duration(m.number()), Forwarder: ids.Address(oneOf(m, m.texts...)),
		}
		reply.Route.Seen.Revision = ids.Revision(replies)
		for range m.IntN(4) {
			reply.Route.Members = append(reply.Route.Members, ids.Address(oneOf(m, m.texts...)))
		}
		return reply
	}
	server := grpc.NewServer()
	tsov1.RegisterOracleServer(server, rig.FalseOracle{Answer: answer})
	go server.Serve(listener)
	defer server.Stop()
	go func() {
		for b := make([]byte, wire.MaxDatagramBytes); ; {
			size, from, err := socket.ReadFromUDP(b)
			if err != nil {
				return
			}
			requests, _, _ := wire.ParseRequests(nil, b[:size])
			var encoder wire.ReplyEncoder
			encoder.Reset(nil)
			for _, request := range requests {
				reply := answer(request)
				reply.ID = request.ID
				encoder.Add(&reply, wire.FullRoom)
			}
			socket.WriteToUDP(encoder.Finish(), from)
		}
	}()
	var callers sync.WaitGroup
	for i := range 16 {
		callers.Go(func() {
			for end := time.Now().Add(*fuzzTime); time.Now().Before(end); {
				client := assert.Must(tso.Dial(t.Context(), []string{self}, []tso.Option{tso.WithStreamsOnly()}[:i%2]...))
				for call := range 40 {
					client.Next(rig.Deadline(t, 50*time.Millisecond), tso.TenantID(1+call%3))
				}
				client.Close()
			}
		})
	}
	callers.Wait()
	mu.Lock()
	defer mu.Unlock()
	t.Log(replies, "replies")
}
