package security

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// These tests count what new clients do. On a busy machine a ping or an exchange may time out, so each allows for some.
const newClients = 40

// serveNewClients has clients that are limited to tenant 1 take their first timestamps.
func serveNewClients(r *rig.Rig) (last *tso.Client) {
	dir := assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "new", Tenants: trust.Tenants{{First: 1, Last: 1}}}))
	var before tso.Timestamp
	for range newClients {
		last = r.DialDormant(tso.WithCertificates(dir))
		got, err := last.Next(rig.Deadline(r.T, rig.Promise), 1)
		if err != nil || got <= before {
			r.T.Fatalf("after %d came %d, %v", before, got, err)
		}
		before = got
	}
	return last
}

// handshakesAt returns how many handshakes some processes have done. It adds one at each.
func handshakesAt(r *rig.Rig, processes []*cluster.Process) (sum int) {
	client := http.Client{Transport: cluster.HTTPTransport(r.Credentials(), trust.Process), Timeout: rig.Patience}
	defer client.CloseIdleConnections()
	for _, p := range processes {
		response := assert.Must(client.Get("https://" + p.Address + "/metrics"))
		metrics := assert.Must(io.ReadAll(response.Body))
		response.Body.Close()
		sum += assert.Must(strconv.Atoi(regexp.MustCompile(`\ntso_handshakes_total (\d+)`).FindStringSubmatch(string(metrics))[1]))
	}
	return sum
}

// feignCrowd pings the members as 1,000 new clients a second would, until the test ends.
func feignCrowd(r *rig.Rig) {
	ping := append([]byte{ticket.Kind, 1}, make([]byte, 137)...)
	for _, member := range r.Store() {
		conn := assert.Must(net.Dial("udp", member))
		go func() {
			defer conn.Close()
			for dial.Sleep(r.T.Context(), 10*time.Millisecond) {
				for range 10 {
					_, _ = conn.Write(ping)
				}
			}
		}()
	}
}

func TestNewClientShakesHandsOnceAndNeverDialsASilentMember(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	silent := rig.Without(r.Members(), r.Leader())[0]
	others := rig.Without(r.Processes(), silent)
	silent.Kill()
	var dials atomic.Int64
	listener := assert.Must(net.Listen("tcp", silent.Address))
	go hangUpOnClients(listener, &dials)

	before := handshakesAt(r, others)
	serveNewClients(r)
	handshakes := handshakesAt(r, others) - before - len(others)
	if handshakes > newClients*3/2 || dials.Load() > newClients/8 {
		t.Errorf("%d clients shook hands %d times, and dialled the silent member %d times", newClients, handshakes, dials.Load())
	}
	listener.Close()
	r.Restart(silent)
}

func TestServersShakeTheHandsOfACrowd(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	feignCrowd(r)
	members, servers := handshakesAt(r, r.Members()), handshakesAt(r, r.Servers())
	client := serveNewClients(r)
	members, servers = handshakesAt(r, r.Members())-members-len(r.Members()), handshakesAt(r, r.Servers())-servers-len(r.Servers())
	if members > newClients*3/4 || servers < newClients/4 {
		t.Errorf("%d clients shook hands %d times with members, and %d times with servers", newClients, members, servers)
	}
	if got, err := client.Next(rig.Deadline(t, rig.Promise), 2); !errors.Is(err, tso.ErrForbidden) {
		t.Errorf("for another tenant, a limited client got %d, %v", got, err)
	}
}

// An exchange runs none of the program's checks, so such a client must make none.
func TestProgramThatChecksCertificatesItselfSeesBothMembersThatVouch(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	feignCrowd(r)
	own := r.Credentials().Accepting()
	var members atomic.Int64
	client := r.DialDormant(tso.WithTLS(&tls.Config{RootCAs: own.RootCAs, Certificates: own.Certificates, VerifyConnection: func(state tls.ConnectionState) error {
		if assert.Must(trust.Describe(state.PeerCertificates[0])).Role == trust.Store {
			members.Add(1)
		}
		return nil
	}}))
	assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
	if members.Load() < 2 {
		t.Errorf("the program has seen the certificates of %d members", members.Load())
	}
}
