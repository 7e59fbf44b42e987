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

// The store hurries only for urgent plans. Otherwise a large fleet under a shifting load hands over hundreds of groups a second.
func TestPlanIsUrgentOnlyIfAServerIsFarBelowItsShare(t *testing.T) {
	s := begin(t, 6, 3, 600, 600)
	s.pass(30)
	for _, g := range s.GroupsWhere(nil) {
		s.rates[s.Tenants(g.ID)[0]] = 1000
		if g.Primary == "s1" {
			s.rates[s.Tenants(g.ID)[0]] = 1300
		}
	}
	for range 3 * averagedReports {
		s.report()
	}
	if plan := s.plan(Routine); len(plan.Operations) == 0 || plan.Urgent {
		t.Errorf("for a server that is 30%% busier, the plan has %d operations; urgent: %t", len(plan.Operations), plan.Urgent)
	}
	s.start("s7", "z1")
	s.now += cooldown
	if !s.plan(Routine).Urgent {
		t.Error("the plan for an empty server is not urgent")
	}
}
