package limits

import (
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// floodOpenings begin each protocol on a port, and most announce far more than will follow.
var floodOpenings = []string{
	"",
	"POST /v1/tenants/1/timestamps HTTP/1.1\r\nHost: localhost\r\nContent-Length: 999999999\r\n\r\n",
	"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x3f\xff\x01\x00\x00\x00\x00\x01",
	"\x16\x03\x01\x3f\xff\x01\x00\xff\xff",         // A TLS ClientHello.
	"\xf5\x01\x03\x03\xff\xff\xff\x00\x00\x00\x00", // A peer's frame of 64 MiB,
	"\xf5\x81", "\xf5\x82", // and its encrypted datagrams.
	"\xf6\x01", "\xf8\x01", // A request, plain and encrypted.
}

func TestFloodsAtEveryPortHarmNobody(t *testing.T) {
	for name, config := range map[string]cluster.Config{"plain": {Lease: rig.LongLease}, "secure": rig.Secure} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Config: config})
			seed := rand.Uint64()
			t.Log("seed", seed)
			r.ExpectNoChange(func() {
				var flooding sync.WaitGroup
				for i, p := range r.Processes() {
					flooding.Go(func() { flood(r, p, rand.New(rand.NewPCG(seed, uint64(i)))) })
				}
				flooding.Wait()
			})
			r.Must(r.WaitReady(rig.Deadline(t, rig.Promise)))
		})
	}
}

// flood sends garbage and cut frames, and leaves connections idle. It ends with a newcomer's request while they are still open.
func flood(r *rig.Rig, p *cluster.Process, random *rand.Rand) {
	before, most := p.RSS(), int64(0)
	datagrams, err := net.Dial("udp", p.Address)
	if err != nil {
		r.T.Error(err)
		return
	}
	defer datagrams.Close()
	junk := func() []byte {
		return append([]byte(floodOpenings[random.IntN(len(floodOpenings))]), rig.Garbage(random)...)
	}
	connections := 0
	for began := time.Now(); time.Since(began) < rig.FloodFor || connections < rig.IdlePerPort; connections++ {
		socket, err := net.Dial("tcp", p.Address)
		if err != nil {
			r.T.Error(err)
			return
		}
		conn := socket
		if credentials := r.Credentials(); credentials != nil && connections%8 == 0 {
			conn = tls.Client(socket, credentials.Dialing(p.Address, trust.Process))
		}
		if connections%3 != 1 {
			conn.Write(junk()) // It may hang up first.
		}
		if connections < rig.IdlePerPort {
			defer socket.Close()
		} else {
			socket.Close()
		}
		for range 32 {
			datagrams.Write(junk())
		}
		most = max(most, p.RSS())
		time.Sleep(time.Millisecond)
	}
	if _, err := r.Run(rig.Deadline(r.T, rig.Promise), "get", "1"); err != nil {
		r.T.Error(err)
	}
	r.T.Logf("%v took %d connections and %d datagrams, and grew by %d MiB", p, connections, 32*connections, (most-before)>>20)
	if most-before > rig.MaxGrowth {
		r.T.Errorf("%v grew from %d to %d bytes", p, before, most)
	}
}
