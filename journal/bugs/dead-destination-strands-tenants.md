# A tenant that has left waits while its destination is down

Date: 2027-01-10. Found by a reading of this journal against the known issues. **Limit:** it is CE3 there.

- **How it showed.** In a unit test, the destination failed just after the tenant had left, and no cell served it.
- **Cause.** The source cannot tell a lost call from a lost answer, so to take the tenant back could serve it twice.
- **Test,** marked as expected to fail. `TestTenantIsServedThoughItsDestinationFailsJustAfterItHasLeft`.
