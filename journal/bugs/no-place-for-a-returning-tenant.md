# A deleted tenant could not be created again (J41, RE17)

Date: 2027-01-10. Known since [offsets are archived](../decisions/archived-offsets.md), and shown on real processes by the
check of clients' records.

- **How it showed.** 100,000 tenants were advanced. One was deleted, and another took its place. A plain `tso tenant create`
  of the first was then refused.
- **Cause.** A tenant that returns needs its offset back, and that counted against the same limit as a new advance.
- **Fix.** From cluster version 6, such tenants have 100,000 spare places, which is as many as one command can name.
- **What stays.** That moves the limit, to 200,000. To end it, every server would have to hold all 2 million archived offsets,
  and the status to list them.
- **Cost.** The largest catalog and view have 100,000 more records.
- **Tests.** `TestADeletedTenantTakesASparePlaceIfItsOwnIsTaken`, and `TestLargestCatalogFitsAllThatCarriesIt` with every
  place taken.
