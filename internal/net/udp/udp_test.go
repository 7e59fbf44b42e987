package udp

import (
	"bytes"
	"net"
	"runtime"
	"testing"
)

// listenAnywhere binds a peers' socket and two more on a free port.
func listenAnywhere(t *testing.T, ip net.IP) ([]*Socket, *net.UDPConn) {
	probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: ip})
	if err != nil {
		t.Fatal(err)
	}
	port := probe.LocalAddr().(*net.UDPAddr).Port
	probe.Close()
	sockets, err := Listen(&net.UDPAddr{IP: ip, Port: port}, []byte{'P'}, 2)
	if err != nil {
		t.Fatal(err)
	}
	client, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		client.Close()
		for _, s := range sockets {
			s.Close()
		}
	})
	return sockets, client
}

func echo(s *Socket) error {
	in, out := new(Batch), new(Batch)
	for {
		if err := s.Read(in); err != nil {
			return err
		}
		for _, p := range in.Packets {
			out.Add(append(out.Room(), p.Data...), p.Peer)
		}
		s.Write(out)
	}
}

func TestPacketsComeBackAndCloseEndsTheReaders(t *testing.T) {
	for _, ip := range []net.IP{net.IPv4(127, 0, 0, 1), nil} {
		sockets, client := listenAnywhere(t, ip)
		ended := make(chan error)
		for _, s := range sockets {
			go func() { ended <- echo(s) }()
		}
		got := make([]byte, MaxPacketBytes)
		for size := 1; size <= MaxPacketBytes; size += 109 {
			sent := bytes.Repeat([]byte{byte(size)}, size)
			client.Write(sent)
			if n, err := client.Read(got); err != nil || !bytes.Equal(got[:n], sent) {
				t.Fatalf("sent %d bytes and got %d, %v", size, n, err)
			}
		}
		for _, s := range sockets {
			s.Close()
			<-ended
		}
	}
}

func TestFloodCannotCrowdOutAPeer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux steers packets")
	}
	sockets, client := listenAnywhere(t, net.IPv4(127, 0, 0, 1))
	for range 20_000 {
		client.Write(make([]byte, MaxPacketBytes))
	}
	client.Write([]byte("Peer"))
	batch := new(Batch)
	if err := sockets[0].Read(batch); err != nil || len(batch.Packets) != 1 || string(batch.Packets[0].Data) != "Peer" {
		t.Errorf("the peers' socket read %d packets, %v", len(batch.Packets), err)
	}
}

func TestOneReaderTakesAllUntilItFallsBehind(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux steers packets")
	}
	sockets, client := listenAnywhere(t, net.IPv4(127, 0, 0, 1))
	batch := new(Batch)
	for _, label := range []string{"early", "late"} {
		for range BatchSize {
			client.Write([]byte(label))
		}
		sockets[1].Read(batch)
	}
	if err := sockets[2].Read(batch); err != nil || string(batch.Packets[0].Data) != "late" {
		t.Errorf("the second reader's first packet is %q, %v; want one sent after the backlog", batch.Packets[0].Data, err)
	}
}
