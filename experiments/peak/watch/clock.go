package main

import (
	"encoding/binary"
	"net"
	"time"
)

const probeTimeout = 200 * time.Millisecond

// tellTime answers every datagram with this machine's time.
func tellTime(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	for probe := make([]byte, 8); ; {
		_, asker, err := socket.ReadFrom(probe)
		if err != nil {
			return err
		}
		_, _ = socket.WriteTo(binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())), asker) // As if lost, if it fails.
	}
}

// compareClocks records how far this machine's clock is ahead of the reference. It can be wrong by half the round trip.
func compareClocks(reference string, gauges readings) {
	socket, err := net.Dial("udp", reference)
	if err != nil {
		return
	}
	defer socket.Close()
	asked, answer := time.Now(), make([]byte, 8)
	_ = socket.SetDeadline(asked.Add(probeTimeout))
	_, _ = socket.Write(answer)
	_, err = socket.Read(answer)
	if err != nil {
		return
	}
	trip, theirs := time.Since(asked), time.Unix(0, int64(binary.BigEndian.Uint64(answer)))
	gauges["round_trip_ms"] = trip.Seconds() * 1000
	gauges["clock_ahead_ms"] = asked.Add(trip/2).Sub(theirs).Seconds() * 1000
}
