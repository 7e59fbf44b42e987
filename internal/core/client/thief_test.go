package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// These tests use the theft of verify_test.go.

func TestThiefThatKeepsNamingNewMembersCannotStopTheVerification(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.redirect(s.sentTo("primary"), 11, "thief")
	var changes ids.Revision
	network := func(to ids.Address, r wire.Request) {
		changes++
		tag := uint8(changes%255 + 1)
		switch {
		case to == "thief" && r.Mode == wire.Locate:
			s.reply(r, wire.Reply{Verdict: wire.Redirected, Membership: tag, Route: routeTo(changes, "silent1", "silent2", "silent3")})
		case to == "thief":
			s.reply(r, wire.Reply{Verdict: wire.Issued, Membership: tag, First: thiefsValue, Forwarded: true})
		case strings.HasPrefix(string(to), "silent"):
		default:
			s.afterTheft(to, r)
		}
	}
	for range 10 * time.Second / (50 * ms) {
		s.call(1)
		s.live(50*ms, network)
	}
	call := s.call(1)
	s.live(400*ms, network)
	s.expect(call, honestValue)
}

func TestRouteOfMoreServersThanAGroupHasIsIgnored(t *testing.T) {
	s := begin(t)
	s.call(1)
	var members []ids.Address
	for i := range ids.GroupSize + 1 {
		members = append(members, ids.Address(fmt.Sprint("thief", i)))
	}
	known := len(s.core.known)
	s.redirect(s.sentTo("primary"), 11, members...)
	if len(s.core.known) != known {
		t.Errorf("the client knows %d servers, and knew %d before", len(s.core.known), known)
	}
}

// The thief stays at an address that the store has named, so the client goes on taking its routes.
func TestThiefCannotFillAClientWithAddresses(t *testing.T) {
	s := begin(t)
	var invented ids.Revision
	for range 3 * maxHearsay {
		invented++
		call := &Call{Tenant: ids.TenantID(1000 + invented), Count: 1}
		s.core.Learn(s.at, call, routeTo(10, "primary", "standby"))
		s.start(call)
		s.reply(s.sentTo("primary"), wire.Reply{Verdict: wire.Issued, First: thiefsValue, Route: routeTo(10+invented, "primary", ids.Address(fmt.Sprint("nowhere", invented)))})
	}
	if len(s.core.known) > 2*maxHearsay {
		t.Errorf("the client keeps %d addresses", len(s.core.known))
	}
	call := s.call(1)
	s.live(10*time.Second, s.afterTheft)
	s.expect(call, honestValue)
}
