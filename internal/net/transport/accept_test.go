package transport

import (
	"log/slog"
	"testing"
)

func TestMembersMessagesThatHaveQueuedUpShareATurn(t *testing.T) {
	const messages = 100
	batches := make(chan int, messages)
	e, err := Listen(Config{Listen: anyPort, Receive: func(arrivals []Arrival) { batches <- len(arrivals) }, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	t.Cleanup(func() { must(t, e.Close()) })
	var frames []byte
	for range messages {
		frames = append(appendFlaggedHead(frames, "member:1", nextSerial(), []byte("x"), 0), 'x')
	}
	_, err = connect(t, "tcp", &peer{Endpoint: e}).Write(frames)
	must(t, err)
	e.Start()
	await(t, "the messages have arrived", func() bool { return len(batches) > 0 })
	turns := 0
	for received := 0; received < messages; turns++ {
		received += <-batches
	}
	if turns > messages/10 {
		t.Errorf("%d messages took %d turns", messages, turns)
	}
}
