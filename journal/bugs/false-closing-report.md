# A server's stolen key sent an honest successor back

Date: 2027-01-09. Found by an independent review of the known issues (J3).

- **How it showed.** A busy group ran 2.5 s ahead. A thief said, in its primary's name, that the server left and had
  taken nothing. The successor started below values that clients had received from the real server.
- **Cause.** Release 0.2.0 began to lower ceilings on a primary's word, and took anyone with its key for that primary.
  The same held for the confirmation of a seal, for the bounds' minimum, and for the renewal that tells a restarted or
  new member that it has missed nothing.
- **Fix.** All four need [the incarnation's secret](../decisions/incarnation-secrets.md).
- **Cost.** A proposal is 11 bytes longer, and a member computes about one hash a second for each server. Renewals carry
  the secret only from cluster version 4, and a server of 0.2.0 is believed as before.
- **Tests.** `TestFalseReportSendsNoBusyGroupThatIsAheadBack`, `TestThiefCannotConfirmASealOrRaiseTheMinimum`,
  `TestOnlyARenewalWithTheSecretMakesAMemberSure`, and `spec/reports.pml`.
