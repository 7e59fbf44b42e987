# A change that reached every server late dismissed its primaries

Date: 2027-01-10. Found by an independent test of real processes (YA3).

- **How it showed.** With TCP blocked and 2% loss, a merge of 245,000 random IDs had both primaries dismissed after 1.3 s, because they had
  "not heard that their tenants have moved". Four to seven dismissals followed, and other tenants waited for 5 to 11 s.
- **Cause.** That rule compared a server with no other. Its successors lacked the same delta of 2 MB, and each failover's delta waited behind it.
- **Fix.** Its time does not run while most servers lack that entry too. Merely to suspend the rule was not enough: a primary was then dismissed the moment that the others had the delta.
- **Cost.** If most servers lag for another reason, the moved tenants wait for the usual judgement of a stuck view, of a second.
- **What stays: the real case.** Run again, each of three merges still had 4 to 6 failovers, and waits of 5.8 to 7.4 s. The delta is as large as before, and servers
  that get it later than most are still dismissed. So this mends only a delay that is even. The cure is a smaller delta.
- **Test.** `TestChangeThatReachesEveryServerLateDismissesNone`.
