# A member that caught up by a snapshot did not count for new servers

Date: 2027-01-09. Found in one of 20,000 fresh seeds, at b471386e. Order was kept.

- **How it showed.** In seed 9640638372683, a failover put a group 2.85 s ahead, though three members of four had run
  since before the server registered, and had granted all its renewals.
- **Cause.** A member knows that it has forgotten nothing of a server if the registration follows the entry that proved its
  start. It noted that only while applying the registration's entry. One that lagged, and was sent a snapshot, took each
  server in it for one that an earlier process might have known. That is harmless while the others make a majority, since
  they then vouch for the server. Here the fourth member was cut off from it. So the server's rounds confirmed no request, it
  registered anew after a second, and too few members could say what it had taken.
- **What it cost.** In the scripted scenario, every server lost its groups, and the failover jumped by 2.49 s.
- **Fix.** A member that is serving, and takes a later catalog of the same era, counts each live server that its earlier
  catalog lacked as newly registered. A member that joins, or is provisional, still does not: its earlier catalog shows
  nothing about its earlier processes. The rule is each member's own, so it needs no gate. `spec/registrations.pml` models it.
- **Cost.** One more pass over the servers for each snapshot.
- **Tests.** `TestFailoverMovesNoTimeThoughAMemberLearnedOfTheServerFromASnapshot` and
  `TestServersKeepTheirGroupsThoughAMemberLearnedOfThemFromASnapshot`. The first two tries at the former passed without the fix.
  In one, the lagging member granted to the servers before it had their entries, which counts. In the other, the fourth
  member was only cut off, and still knew what the server took.
