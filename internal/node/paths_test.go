package node

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/net/transport"
)

func TestLargeConfirmationGoesOnTheLinkToo(t *testing.T) { confirmationGoesBothWays(t, 50) }

func TestConfirmationThatFitsNoDatagramGoesInFragmentsToo(t *testing.T) {
	confirmationGoesBothWays(t, 500)
}

func confirmationGoesBothWays(t *testing.T, groups ids.GroupID) {
	byDatagram := make(chan bool, 2)
	peer := assert.Must(transport.Listen(transport.Config{Listen: anyPort.Listen, Log: quiet, Receive: func(batch []transport.Arrival) {
		for _, a := range batch {
			byDatagram <- a.Datagram
		}
	}}))
	defer peer.Close()
	peer.Start()

	report := &catalog.Closing{Taken: map[ids.GroupID]stamp.Timestamp{}}
	for group := range groups {
		report.Taken[group] = 1 << 58
	}
	r, _ := newTestReader(t)
	r.shell.postAll(1, []msg.Addressed{{To: ids.Address(peer.Address()), Message: &msg.Message{Proposal: &catalog.Proposal{Fenced: 1, Closing: report}}}})
	for ways := map[bool]bool{}; len(ways) < 2; {
		select {
		case way := <-byDatagram:
			ways[way] = true
		case <-time.After(10 * time.Second):
			t.Fatalf("it came as a datagram: %t; on the link: %t", ways[true], ways[false])
		}
	}
}
