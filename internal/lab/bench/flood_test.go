package bench

import (
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/echo"
	"github.com/ledgerline/tso/internal/lab/history"
)

func TestFlooderRecordsAnswersThatTheCheckerCanJudge(t *testing.T) {
	free, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	free.Close()
	h := &flooder{server: free.LocalAddr().(*net.UDPAddr).AddrPort(), requests: []wire.Request{{Tenant: 7}}, echo: true}
	go echo.Serve(t.Context(), h.server.String(), 2)
	s, err := h.run(t.Context(), 2000, 500*time.Millisecond)
	if err != nil || len(s.answers) == 0 || len(s.answers) > s.sent {
		t.Fatalf("the flooder gave %+v, %v", s, err)
	}
	for _, call := range s.answers {
		if call.Tenant != 7 || call.Sent < s.began || call.Sent > s.ended {
			t.Fatalf("from %v to %v it recorded %v", s.began, s.ended, call)
		}
	}
	if violation := history.Check(s.answers); violation != nil {
		t.Error(violation)
	}
}
