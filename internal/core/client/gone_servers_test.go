package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A tenant's server gets a new address every hour, as a pod may.
func TestClientAsksNoServerThatHasBeenGoneForADay(t *testing.T) {
	s, lastNamed := begin(t), map[ids.Address]int{}
	const hours = 48
	server := ids.Address("primary")
	for hour := range hours {
		s.call(1)
		request := s.sentTo(server)
		server = ids.Address(fmt.Sprint("pod", hour))
		s.redirect(request, ids.Revision(11+hour), server)
		s.issue(s.sentTo(server), 200)
		lastNamed[server] = hour
		s.pass(time.Hour)
	}
	s.take()
	s.call(1)
	s.live(time.Minute, func(to ids.Address, _ wire.Request) {
		if hour, named := lastNamed[to]; named && hour < hours-24 {
			t.Fatalf("the client asks %s, which no route has named for a day", to)
		}
	})
}
