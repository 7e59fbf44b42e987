# A create was refused after it had taken effect

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** `tso tenant create --above`, for one tenant that existed and 5,000 new ones, was refused for changing
  over 4,096 groups. Yet all had been made, and advanced for good.
- **Cause.** Such a command takes two attempts. The first counted only the groups of tenants that existed, passed, and
  could no longer be undone. The second counted the new tenants' groups too.
- **Fix.** The first attempt counts every group that the new tenants can end up in.
- **Cost.** That is an upper bound. In a cluster of over 4,096 groups, a command may be refused whose new tenants would
  have shared groups with its old ones.
- **Test.** `TestCreateAboveThatWouldChangeTooManyGroupsChangesNothing`.
