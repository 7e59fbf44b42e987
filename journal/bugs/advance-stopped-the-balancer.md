# Advances kept the balancer from a group

Date: 2027-01-08. Found by the outside check's `follow-clients`, in the shape 4 with seed 31.

- **How it showed.** Nine of twelve tenants were still served outside their clients' zones after 30 s. The episode advances
  each stray about once a second, to keep it ahead of real time.
- **Cause.** An advance set its group's `Touched`, as an operator's move does. So each began the balancer's 20 s of waiting
  anew, though it says nothing about where the group belongs. Load was not evened for such a group either.
- **Why other runs held.** The balancer's first moves come at about the moment of the first advance. In one run that held,
  all were home a second after that.
- **Wrong guesses.** That the busy tenant had filled the zones, and that the servers had come to doubt those tenants' homes.
- **Fix.** From cluster version 3 an advance sets `Churned`, as a creation does. That puts off only a merge.
- **Tests.** In `TestTenantThatKeepsBeingAdvancedIsBroughtHome`, 23% of the requests were at home after 15 s, and over 90%
  are now. The episode now also demands that the tenants return after an operator's moves, which no early move can satisfy.
