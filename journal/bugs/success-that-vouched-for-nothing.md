# A create advanced another's tenant, and a delete of nothing succeeded

Date: 2027-01-09. Found by a review of the documents (J7, J8, J10).

- **How it showed.** `create --above` with an ID in use advanced that database for good. A delete in the wrong cluster
  exited 0, and below version 3 printed a bound, so a script could start a second oracle for the tenant.
- **Cause.** Both commands described a wanted state, so that they could be repeated, and took a slip for a repeat.
- **Fix.** The leader refuses such a create unless the tenant has passed the value. A delete begins with a dry run, and
  fails if a tenant is unknown. Below version 3 the leader refuses it too. gRPC still lists `unknown` from version 3.
- **Cost.** One more round trip, without `--must-exist` or `--must-be-new`. Below version 3 a repeated delete fails.
- **Test.** `TestCreateAboveNeverAdvancesATenantThatExists`, `TestADeleteInTheWrongClusterGivesNoBound`,
  `TestClusterThatRemembersNoDeletionGivesNoBoundForAStranger`.
