package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/net/port"
)

func credentialsOf(by *trust.Authority, role trust.Role, name string) *trust.Credentials {
	dir := assert.Must(by.Issue(trust.Identity{Role: role, Name: name, Expires: time.Now().Add(time.Hour)}))
	return assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler)))
}

// echoes reports whether a byte that is sent on a connection comes back.
func echoes(t *testing.T, conn net.Conn) bool {
	conn.SetDeadline(time.Now().Add(patience))
	conn.Write([]byte("x")) // The read fails too if this does.
	_, err := conn.Read(make([]byte, 1))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection neither answered nor closed")
	}
	return err == nil
}

func TestACertificateThatHoardsConnectionsLosesOnlyItsOwn(t *testing.T) {
	const files, clientPlaces = 40, 20
	authority := assert.Must(trust.OpenAuthority(t.TempDir()))
	member := listen(t, anyPort)
	member.secure(trust.Store, credentialsOf(authority, trust.Store, member.Address()))
	member.pools = port.NewPools(files, port.DefaultMemory, member.log)
	member.Start()
	go func() {
		for {
			conn, err := member.HTTP.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				io.Copy(conn, conn)
			}()
		}
	}()
	open := func(role trust.Role, name string, count int) (conns []net.Conn) {
		credentials := credentialsOf(authority, role, name)
		for range count {
			conn := assert.Must(tls.Dial("tcp", member.Address(), credentials.Dialing(member.Address(), trust.Store)))
			t.Cleanup(func() { conn.Close() })
			if !echoes(t, conn) {
				t.Fatalf("a new connection of %s was not served", name)
			}
			conns = append(conns, conn)
		}
		return conns
	}
	expectOpen := func(who string, conns []net.Conn, want int) {
		got := 0
		for _, conn := range conns {
			if echoes(t, conn) {
				got++
			}
		}
		if got != want {
			t.Errorf("%s has %d connections; want %d", who, got, want)
		}
	}

	early := open(trust.Client, "early", 3)
	hoard := open(trust.Client, "hoarder", 2*files)
	late, operator := open(trust.Client, "late", 3), open(trust.Operator, "alice", 3)
	expectOpen("the early client", early, 3)
	expectOpen("the late client", late, 3)
	expectOpen("the operator", operator, 3)
	expectOpen("the hoarder", hoard, clientPlaces-6)
}

func TestAStrangerMaySendOnlyItsQuota(t *testing.T) {
	member := certified(t, assert.Must(trust.OpenAuthority(t.TempDir())), anyPort, trust.Store, "")
	go connect(t, "tcp", member).Write(make([]byte, 4*port.MaxUnauthenticatedBytes))
	conn := assert.Must(member.HTTP.Accept())
	defer conn.Close()
	if n, err := io.Copy(io.Discard, conn); n != port.MaxUnauthenticatedBytes || !errors.Is(err, port.ErrUnauthenticatedLimit) {
		t.Errorf("read %d bytes, and then %v", n, err)
	}
}

func TestAStrangersQuotaCoversWhatItSendsUnderTLS(t *testing.T) {
	member := certified(t, assert.Must(trust.OpenAuthority(t.TempDir())), anyPort, trust.Store, "")
	go tls.Client(connect(t, "tcp", member), &tls.Config{InsecureSkipVerify: true}).Write(make([]byte, 4*port.MaxUnauthenticatedBytes))
	conn := assert.Must(member.HTTP.Accept())
	defer conn.Close()
	if n, err := io.Copy(io.Discard, conn); n > port.MaxUnauthenticatedBytes || !errors.Is(err, port.ErrUnauthenticatedLimit) {
		t.Errorf("read %d bytes, and then %v", n, err)
	}
}

// sentConn is a connection on which the other side has sent all that will be read.
type sentConn struct{ net.Conn }

func (sentConn) Read(p []byte) (int, error) { return len(p), nil }

// Each handshake reads a chain of certificates, and then sleeps in its slot as if it were checking the chain.
func TestCostlyCertificateChainsDelayANewClientByOneOfThem(t *testing.T) {
	const attackers, costly, cheap = 100, 300 * time.Millisecond, time.Millisecond
	for name, attack := range map[string]struct {
		source     share.Party
		chainBytes int
	}{
		"from another address":      {"192.0.2.66", 1000},
		"from the client's address": {"192.0.2.1", 8000},
	} {
		synctest.Test(t, func(t *testing.T) {
			slots := share.NewSlots(1)
			check := func(source share.Party, chainBytes int, cost time.Duration) {
				h := &handshake{Conn: sentConn{}, source: source, slots: slots, life: context.Background()}
				assert.Must(h.Read(make([]byte, chainBytes)))
				time.Sleep(cost)
				h.release()
			}
			for range attackers {
				go check(attack.source, attack.chainBytes, costly)
			}
			synctest.Wait()
			began := time.Now()
			check("192.0.2.1", 1000, cheap)
			if took := time.Since(began); took > costly+cheap {
				t.Errorf("%s: the client's handshake took %v", name, took)
			}
			time.Sleep(attackers * costly)
		})
	}
}
