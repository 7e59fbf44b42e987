package revocation

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
	"github.com/ledgerline/tso/test/rig"
)

// A member forwards PD's requests under its own certificate, so no server sees whose they are.
func TestMemberThatIsCutOffForwardsNothingForARevokedClient(t *testing.T) {
	rig.LongTest(t)
	config := rig.Secure
	config.Network = true
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	thief := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	member := rig.Without(r.Members(), r.Leader())[0].Address
	defer r.Network().Cut([]string{member}, slices.DeleteFunc(r.Store(), func(a string) bool { return a == member }))()
	host, port, _ := net.SplitHostPort(member)
	r.Revoke(rig.CertificateIn(thief.Dir()), map[string]func() bool{"a member's detour": func() bool {
		conn := assert.Must(grpc.NewClient("passthrough:///"+host+":0"+port, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{
			InsecureSkipVerify: true, GetClientCertificate: thief.Dialing(member, trust.Store).GetClientCertificate,
		}))))
		defer conn.Close()
		call, err := rig.OpenPD(rig.Deadline(t, 2*time.Second), conn)
		if err == nil {
			call.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // Recv says why, if it fails.
			_, err = call.Recv()
		}
		return err == nil
	}})
}

// The thief has a revoked member's key, and answers at that member's
// address for three seconds, in which a server restarts. It says that the honest members are revoked.
func TestRevokedMemberCannotMisleadAServerThatStarts(t *testing.T) {
	for name, c := range map[string]struct{ copied, oldFile bool }{
		"with revoked.crt": {copied: true}, "without it": {}, "with its own file from before the revocation": {oldFile: true},
	} {
		t.Run(name, func(t *testing.T) {
			rig.LongTest(t)
			t.Parallel()
			r, copied := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}, c.copied
			r.Operate("init --groups 3 --tenants 6")
			member, server := rig.Without(r.Members(), r.Leader())[0], r.Servers()[0]
			honest, key := rig.Without(r.Members(), member), r.Steal(rig.CertificatesOf(member))
			if c.oldFile {
				r.AwaitMemories()
				server.Kill()
			}
			member.Kill()
			r.Operate("cert revoke %s", rig.CertificateIn(key.Dir()))
			if !copied {
				rig.WithholdRevokedFiles(r.Cluster)
			}

			var said ticket.Shared
			for _, p := range honest {
				id := assert.Must(rig.LoadCredentials(rig.CertificatesOf(p), nil).Self()) // Any handshake shows a member's certificate.
				said.Revoked = append(said.Revoked, ids.RevokedKey{Key: id.Key, Until: math.MaxInt64})
			}
			accepting := key.Accepting()
			accepting.NextProtos = []string{rig.LinkProtocol}
			impostor := tls.NewListener(assert.Must(net.Listen("tcp", member.Address)), accepting)
			var heard atomic.Bool
			go func() {
				for conn, err := impostor.Accept(); err == nil; conn, err = impostor.Accept() {
					go func() {
						defer conn.Close()
						conn.SetDeadline(time.Now().Add(2 * time.Second))
						if _, err := fmt.Fprintf(conn, "%s%s\n", rig.LinkAccepted, assert.Must(json.Marshal(said))); err == nil {
							heard.Store(true)
						}
						io.Copy(io.Discard, conn)
					}()
				}
			}()
			server.Kill()
			if !copied && !c.oldFile {
				r.Must(os.RemoveAll(rig.StateDirOf(server))) // Its own file may have the revocation too, and then it never hears the thief.
			}
			for _, p := range honest { // So the thief is heard first. It could also just be the nearest.
				p.Pause()
			}
			r.Must(server.Start())
			rig.Eventually(t, "the server has heard the thief, or refused it", func() bool {
				return heard.Load() || copied && rig.TryHTTP(t, nil, server.Address, "GET /healthz") == http.StatusOK
			})
			time.Sleep(500 * time.Millisecond)
			for _, p := range honest {
				p.Resume()
			}
			time.Sleep(2500 * time.Millisecond)
			impostor.Close()
			if err := server.WaitReady(rig.Deadline(t, rig.Promise)); err != nil {
				t.Errorf("10 s after the thief has left: %v", err)
			}
		})
	}
}

// A refused command leaves its ID free.
func TestAReusedIDHidesNoCommandFromTheEvents(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	conn := assert.Must(stream.Connect(r.Leader().Address, r.Credentials(), trust.Store))
	defer conn.Close()
	change := func(request *tsov1.ChangeRequest) error {
		request.BasedOn = assert.Must(tsov1.NewAdminClient(conn).Position(rig.Deadline(t, rig.Patience), &tsov1.PositionRequest{})).Position
		_, err := tsov1.NewAdminClient(conn).Change(rig.Deadline(t, rig.Patience), request)
		return err
	}
	if change(&tsov1.ChangeRequest{Id: 7, Operation: &tsov1.ChangeRequest_PinGroups{PinGroups: &tsov1.PinGroups{Groups: []uint64{999}}}}) == nil {
		t.Fatal("pinned a group that does not exist")
	}
	r.Must(change(&tsov1.ChangeRequest{Id: 7, Operation: &tsov1.ChangeRequest_LimitTenants{LimitTenants: &tsov1.LimitTenants{Tenants: []uint64{5}, Requests: 1000}}}))
	if events := r.Operate("events"); !strings.Contains(events, "limit tenants") {
		t.Errorf("tenant 5 was limited, but the events say:\n%s", events)
	}
}

// The first attempt is refused, and the second is carried out after other commands.
func TestAReusedIDBackdatesNoCommandInTheEvents(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 1")
	conn := assert.Must(stream.Connect(r.Leader().Address, r.Credentials(), trust.Store))
	defer conn.Close()
	limit := func() error {
		_, err := tsov1.NewAdminClient(conn).Change(rig.Deadline(t, rig.Patience), &tsov1.ChangeRequest{
			Id: 7, BasedOn: assert.Must(tsov1.NewAdminClient(conn).Position(rig.Deadline(t, rig.Patience), &tsov1.PositionRequest{})).Position,
			Operation: &tsov1.ChangeRequest_LimitTenants{LimitTenants: &tsov1.LimitTenants{Tenants: []uint64{2}, Requests: 1000}},
		})
		return err
	}
	if limit() == nil {
		t.Fatal("limited a tenant that does not exist")
	}
	r.Operate("tenant create 2")
	r.Must(limit())
	if events := r.Operate("events --tenant 2"); !regexp.MustCompile(`(?s)limit tenant.*refused.*create.*limit tenant`).MatchString(events) {
		t.Errorf("want the refusal, the creation and the limit, in that order:\n%s", events)
	}
}

// The words of an event name only the first few of a command's tenants.
func TestAReusedIDHidesNoTenantFromTheEvents(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	r.Operate("init --groups 1 --tenants 11")
	conn := assert.Must(stream.Connect(r.Leader().Address, r.Credentials(), trust.Store))
	defer conn.Close()
	limit := func(last uint64) error {
		_, err := tsov1.NewAdminClient(conn).Change(rig.Deadline(t, rig.Patience), &tsov1.ChangeRequest{
			Id: 7, BasedOn: assert.Must(tsov1.NewAdminClient(conn).Position(rig.Deadline(t, rig.Patience), &tsov1.PositionRequest{})).Position,
			Operation: &tsov1.ChangeRequest_LimitTenants{LimitTenants: &tsov1.LimitTenants{Tenants: []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, last}, Requests: 1000}},
		})
		return err
	}
	if limit(999) == nil {
		t.Fatal("limited a tenant that does not exist")
	}
	r.Must(limit(11))
	if events := r.Operate("events --tenant 11"); !strings.Contains(events, "limit tenants") {
		t.Errorf("tenant 11 was limited, but its events are:\n%s", events)
	}
}

// With every disk empty and every process restarted, only the servers' files tell this from a cluster that revoked nothing.
func TestRevocationOutlivesEveryDiskAndEveryProcess(t *testing.T) {
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	thief := r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Operator, Name: "thief"})))
	r.Operate("cert revoke %s", rig.CertificateIn(thief.Dir()))
	certificate := assert.Must(tls.LoadX509KeyPair(rig.CertificateIn(thief.Dir()), filepath.Join(thief.Dir(), "tls.key")))
	key := binary.BigEndian.AppendUint64(nil, uint64(trust.KeyOf(certificate.Leaf)))
	for _, p := range r.Servers() {
		file := r.AwaitFile(rig.StateDirOf(p))
		rig.Eventually(t, "a server's file has the key", func() bool { return bytes.Contains(assert.Must(os.ReadFile(file)), key) })
	}
	rig.WithholdRevokedFiles(r.Cluster)
	for _, p := range r.Processes() {
		p.Kill()
	}
	for _, p := range r.Members() {
		r.Must(os.RemoveAll(p.DataDir))
	}
	r.Restart(r.Processes()...)
	if _, err := r.Run(rig.Deadline(t, rig.Patience), rig.Words("init --groups 1 --tenants 1 --tls %s", thief.Dir())...); err == nil {
		t.Error("the revoked operator ran tso init")
	}
}
