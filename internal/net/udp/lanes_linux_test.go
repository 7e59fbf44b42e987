package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestEachSenderKeepsToOneLaneAndEveryLaneIsUsed(t *testing.T) {
	const senders, each = 60, 3
	probe := assert.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	address := probe.LocalAddr().(*net.UDPAddr)
	probe.Close()
	sockets := assert.Must(Listen(address, []byte("PLLL"), 1))
	for _, s := range sockets {
		defer s.Close()
	}
	for range senders {
		conn := assert.Must(net.DialUDP("udp", nil, address))
		defer conn.Close()
		for range each {
			assert.Must(conn.Write([]byte("L")))
		}
	}
	laneOf, used, batch := map[netip.AddrPort]int{}, map[int]bool{}, new(Batch)
	for missing, began := senders*each, time.Now(); missing > 0; {
		for lane, s := range sockets {
			s.ReadQueued(batch)
			for _, p := range batch.Packets {
				if before, seen := laneOf[p.Peer]; seen && before != lane {
					t.Fatalf("%v came to sockets %d and %d", p.Peer, before, lane)
				}
				laneOf[p.Peer], used[lane] = lane, true
				missing--
			}
		}
		if time.Since(began) > 10*time.Second {
			t.Fatalf("%d packets never came", missing)
		}
	}
	if len(used) != 3 || !used[1] || !used[2] || !used[3] {
		t.Errorf("the sockets %v got packets; want 1, 2 and 3", used)
	}
}

func TestOnlyAsManyLanesAreUsedAsTheLoadNeeds(t *testing.T) {
	s := assert.Must(Open())
	defer s.Close()
	lanes := newSteering([]byte("LLLL"), 1).pools[0]
	for _, step := range []struct {
		rate    time.Duration
		backlog bool
		want    int
	}{{targetRate / 2, false, 1}, {targetRate / 2, true, 2}, {targetRate / 2, true, 4}, {targetRate / 2, false, 1}} {
		lanes.since = time.Now().Add(-samplePackets * time.Second / step.rate)
		lanes.noteRead(s, samplePackets, step.backlog)
		if lanes.active != step.want {
			t.Fatalf("%d lanes are used after %+v", lanes.active, step)
		}
	}
}

func TestOnlyAStandingBacklogAddsLanes(t *testing.T) {
	s := assert.Must(Open())
	defer s.Close()
	lanes := newSteering([]byte("LLLL"), 1).pools[0]
	lanes.active = 1
	readFull := func(batches int) {
		for range batches {
			lanes.noteRead(s, BatchSize, true)
		}
	}
	for range 10 {
		readFull(5)
		lanes.noteRead(s, 1, false)
	}
	if lanes.active != 1 {
		t.Fatalf("%d lanes are used after short stalls", lanes.active)
	}
	readFull(20)
	if lanes.active != 2 {
		t.Fatalf("%d lanes are used behind a standing backlog; want 2", lanes.active)
	}
}
