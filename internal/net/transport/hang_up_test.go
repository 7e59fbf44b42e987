package transport

import (
	"log/slog"
	"testing"
	"time"
)

func TestPeerThatClosesItsLinkIsReportedAfterItsMessages(t *testing.T) {
	events := make(chan string, 8)
	e, err := Listen(Config{
		Listen: anyPort, Log: slog.New(slog.DiscardHandler),
		Receive: func(arrivals []Arrival) { events <- string(arrivals[0].Payload) },
		HungUp:  func(peer string) { events <- peer + " hung up" },
	})
	must(t, err)
	defer e.Close()
	e.Start()
	expect := func(want string) {
		t.Helper()
		select {
		case got := <-events:
			if got != want {
				t.Fatalf("got %q; want %q", got, want)
			}
		case <-time.After(patience):
			t.Fatalf("still waiting for %q", want)
		}
	}

	sender, err := Listen(Config{Listen: anyPort, Log: slog.New(slog.DiscardHandler), Receive: func([]Arrival) {}})
	must(t, err)
	sender.Start()
	sender.Send(e.Address(), []byte("hello"))
	expect("hello")
	sender.rekey(e.Address()) // It closes the link, and is no death.
	select {
	case got := <-events:
		t.Fatalf("after a change of keys, %s", got)
	case <-time.After(300 * time.Millisecond):
	}
	sender.Send(e.Address(), []byte("again"))
	expect("again")
	must(t, sender.Close())
	expect(sender.Address() + " hung up")
}
