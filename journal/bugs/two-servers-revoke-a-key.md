# Two stolen servers' keys can revoke any key in an empty store

Date: 2027-01-10. Found by a reading of the threat model against the known issues. **Open:** it is KN34 there.

- **How it showed.** In the simulator, two servers with invented files made a store with no groups revoke a key. One did not.
- **Cause.** A new store takes over the revocations that two servers remember, and cannot check them.
- **A possible fix,** and why it was not made, is in [the decision on unread evidence](../decisions/unread-evidence.md).
- **Test,** marked as expected to fail. `TestTwoLyingServersRevokeNoKeyInAnEmptyStore`.
