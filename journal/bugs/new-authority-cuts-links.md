# Replacing an authority cuts the links to other cells

Date: 2027-01-10. Found by the test of cells, and that by the manual (AD7). It was CS15 in the known issues.

- **How it showed.** After the steps of the guide, creations failed in both cells, while both statuses said that all was
  well.
- **Cause,** by reading. `State.Authorities` keeps the old file.
- **Fix.** A member's answer to a cell of another authority has its `ca.crt`. The caller trusts that in place of the old file, if the two have an authority in common.
  It keeps the keys that have vouched for the change, and goes back to the operator's file once one of them is revoked. So a thief's authority ends with its key.
- **The status** said that all was well since the link kept its old connections. Under TLS it now dials again every 10 s, and `TsoCellUnreachable` is new.
- **Not chosen.** A step in the guide: it is easy to miss, since another team may run the other cell. To sign the new authority with the old: the guide moves that
  key away first, and certificates may come from elsewhere.
- **Cost.** Up to 2 KB in each answer, and a few handshakes every 10 s for each link. It needs version 6 in the cell that follows, which must be up during step 2.
- **Tests.** `TestReplacingACellsAuthorityKeepsItsLinks`, `TestLinkOnWhichNoConnectionCanBeMadeShowsAsBroken` and `TestCellsWordOnItsAuthorityYieldsToTheOperators`.
  The first used to swap every file while the cell was down, which is not what the guide says. No cell could tell that from a stranger.
