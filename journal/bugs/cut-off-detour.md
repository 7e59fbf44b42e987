# A member that was cut off forwarded for a revoked client

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, a revoked client still got timestamps by the PD protocol, through a member
  that was cut off from the others.
- **Cause.** A member forwards under its own certificate, so no server sees whose request it is.
- **Fix.** Under TLS a member forwards only for 8 s after the leader has last confirmed its catalog. Requiring a leader
  at every moment would have failed calls in each election.
- **Cost.** A member that has been cut off for 8 s forwards for nobody.
- **Test.** `TestMemberThatIsCutOffForwardsNothingForARevokedClient`.
