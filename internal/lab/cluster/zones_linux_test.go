package cluster

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

// startZonedEchoer returns a network of three zones, with an echoer in the first.
func startZonedEchoer(t testing.TB, roundTrip time.Duration) (_ *Network, address string) {
	c := &Cluster{config: Config{Zoned: true, Zones: 3}, network: newNetwork()}
	t.Cleanup(func() { c.Close() })
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(c.network.addZones(3, roundTrip))
	address, err := c.ports.take(0, 0)
	check(err)
	listen, err := c.network.attach(address)
	check(err)
	c.place(&Process{Address: address}, 0)
	echoAt(t, listen)
	return c.network, address
}

func echoAt(t testing.TB, address string) {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close(); udp.Close() })
	go func() {
		for conn, err := tcp.Accept(); err == nil; conn, err = tcp.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	go func() {
		buffer := make([]byte, 100)
		for n, from, err := udp.ReadFrom(buffer); err == nil; n, from, err = udp.ReadFrom(buffer) {
			udp.WriteTo(buffer[:n], from)
		}
	}()
}

// pinger returns a function that times one round trip of four bytes from a client in a zone.
func pinger(t testing.TB, protocol string, zone int, address string) func(patience time.Duration) (time.Duration, error) {
	ip := ClientIP(zone).AsSlice()
	dialer := net.Dialer{LocalAddr: map[string]net.Addr{"tcp": &net.TCPAddr{IP: ip}, "udp": &net.UDPAddr{IP: ip}}[protocol]}
	conn, err := dialer.Dial(protocol, address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return func(patience time.Duration) (time.Duration, error) {
		began := time.Now()
		conn.SetDeadline(began.Add(patience))
		conn.Write([]byte("ping"))
		_, err := io.ReadFull(conn, make([]byte, 4))
		return time.Since(began), err
	}
}

func TestOnlyWhatCrossesZonesIsDelayedAndCounted(t *testing.T) {
	const roundTrip, pings = 100 * time.Millisecond, 5
	n, address := startZonedEchoer(t, roundTrip)
	for _, protocol := range []string{"udp", "tcp"} {
		for zone, crossings := range []int64{0, 1, 1} {
			ping, quickest := pinger(t, protocol, zone, address), time.Hour
			for range pings {
				took, err := ping(time.Minute)
				if err != nil {
					t.Fatal(err)
				}
				quickest = min(quickest, took)
			}
			if int64(quickest/roundTrip) != crossings {
				t.Errorf("%s from zone %d took %v; want %d times %v, and a little", protocol, zone, quickest, crossings, roundTrip)
			}
			all, crossing := Volume{2 * pings, 8 * pings}, Volume{2 * pings * crossings, 8 * pings * crossings}
			if got := n.TakeTraffic(); got.All != all || got.Clients != all || got.Crossing != crossing || got.ClientsCrossing != crossing {
				t.Errorf("%s from zone %d counted as %v, of which %v crossed; want %v and %v", protocol, zone, got.All, got.Crossing, all, crossing)
			}
		}
	}
}

func TestACutFromClientsReachesThoseOfEveryZone(t *testing.T) {
	n, address := startZonedEchoer(t, time.Millisecond)
	for zone := range 3 {
		ping, heal := pinger(t, "udp", zone, address), n.Cut([]string{address}, []string{Clients})
		if _, err := ping(100 * time.Millisecond); err == nil {
			t.Errorf("a client in zone %d got through a cut", zone)
		}
		heal()
		if _, err := ping(time.Minute); err != nil {
			t.Error(err)
		}
	}
}

// BenchmarkZones shows how exact a round trip of 1 ms is: compare the pings within a zone and across zones with direct ones.
func BenchmarkZones(b *testing.B) {
	_, relayed := startZonedEchoer(b, time.Millisecond)
	var free ports
	defer free.release()
	direct, err := free.take(0, 0)
	if err != nil {
		b.Fatal(err)
	}
	echoAt(b, direct)
	measure := func(protocol, name string, zone int, address string) {
		b.Run(protocol+"/"+name, func(b *testing.B) {
			var times []time.Duration
			ping := pinger(b, protocol, zone, address)
			for b.Loop() {
				time.Sleep(time.Millisecond) // So that every ping finds its threads asleep.
				took, err := ping(time.Minute)
				if err != nil {
					b.Fatal(err)
				}
				times = append(times, took)
			}
			slices.Sort(times)
			for unit, percent := range map[string]int{"least-µs": 0, "p50-µs": 50, "p99-µs": 99} {
				b.ReportMetric(float64(times[len(times)*percent/100].Microseconds()), unit)
			}
		})
	}
	for _, protocol := range []string{"udp", "tcp"} {
		measure(protocol, "direct", 0, direct)
		measure(protocol, "within", 0, relayed)
		measure(protocol, "across", 1, relayed)
	}
}
