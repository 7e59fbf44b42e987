# A client waited 5 s for a standby that had given up

Date: 2027-01-09. Found in one of 20,000 fresh seeds, at b471386e.

- **How it showed.** Seed 9640638364710 failed with "no service". Its restores of a member's memory played no part.
- **What happened.** The primary's datagrams were lost, and its streams worked. One standby answered datagrams and had a
  lease, but could neither reach the primary nor claim the group. A new client asked 6.6 s after the fault, once a lease of
  3 s must have ended. The judge counts such a call from the fault, and so failed it after 3.4 s. Left to run, it was served
  after 5.25 s. No single call waited for 10 s.
- **Cause.** A client gives time to a standby that answers, since that forwards by itself. It gave it 5 s before it dialled
  any stream, though the standby had said after 1.1 s that it had given the request up.
- **Fix.** That refusal now starts the search for another path. The search's own limits are unchanged, and it still does not
  begin in an overload, or while the primary answers. In the scripted scenario the wait falls from 5.25 s to 1.11 s.
- **Not chosen.** The judge could count the call from its own start, which is all that the promise says. But it stands for a
  caller who was first served from a lease that then ended, and the wait was needless, so the judge is unchanged. A shorter
  fixed wait would have been one more threshold.
- **Cost.** If a primary is dead and the store cannot replace it, clients begin to search after about 1 s, and not 5 s.
- **Test.** `TestClientDialsItsPrimaryOnceAStandbyHasGivenUpForwarding`.
- **What is left.** One of 2,000 fresh seeds fails that count in the same way: 9640638401731, at c915053b. The lease is 3 s, UDP
  is partly blocked among 17 servers, and a new client asks for all its tenants 6.6 s after the fault. It dials streams from
  1.1 s on, and its last tenant, whose group moves meanwhile, is served after 3.52 s. The judge allows it 3.36 s. Nobody waited
  for 10 s. Either the search must be quicker still, or the judge must not charge a new client for both the lease and the search.
