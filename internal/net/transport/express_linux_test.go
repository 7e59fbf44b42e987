package transport

import (
	"testing"
)

func TestAnExpressDatagramIsReceivedWhileAnOrdinaryOneHoldsUpItsReader(t *testing.T) {
	received, release := make(chan string, 2), make(chan struct{})
	defer close(release)
	receiver, err := Listen(Config{Listen: anyPort, Receive: func(arrivals []Arrival) {
		received <- string(arrivals[0].Payload)
		<-release
	}})
	must(t, err)
	defer receiver.Close()
	receiver.Start()
	sender := start(t, anyPort)

	sender.post(receiver.Address(), []byte("ordinary"))
	next(t, received)
	batch := sender.NewBatch()
	batch.Post(receiver.Address(), []byte("express"), true)
	batch.Finish()
	if got := next(t, received); got != "express" {
		t.Errorf("received %q", got)
	}
}
