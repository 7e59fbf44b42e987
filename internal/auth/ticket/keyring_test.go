package ticket

import (
	"testing"
	"time"
)

func TestServersKnowEveryTicketsSecretAfterAMembersClockWasDaysAhead(t *testing.T) {
	const jump = 6 * 24 * time.Hour
	s := newFixture()
	s.member.keyring.informed.Store(true)
	s.member.keyring.PrepareSecret(s.now.Add(jump))
	var shared uint64
	for since := time.Duration(0); since < 2*jump; since, s.now = since+time.Hour, s.now.Add(time.Hour) {
		s.member.keyring.PrepareSecret(s.now)
		if version := s.member.keyring.version.Load(); version != shared {
			shared = version
			s.share(s.member, s.server)
		}
		if _, _, known := s.server.keyring.find(s.member.keyring.getOrCreateSecret(s.now, 1).ID); !known {
			t.Fatalf("%v after its clock was put right, the member uses a secret that the server lacks", since)
		}
	}
}
