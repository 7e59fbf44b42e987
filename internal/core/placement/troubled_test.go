package placement

import "testing"

// Overloaded servers lose renewals, so the leader does not find them ready. They are the ones that most need relief.
func TestServersInTroubleGiveGroupsToOneThatHasReturned(t *testing.T) {
	s := begin(t, 3, 1, 30, 600)
	s.pass(30)
	s.kill("s1")
	s.pass(30)
	s.unheard["s2"], s.unheard["s3"] = true, true
	s.start("s1", "z1")
	s.pass(15)
	s.wantPrimaries("s1", 9, 11)
}
