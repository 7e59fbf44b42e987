# A store that did not know its tenants answered as if it did

Found by the test of cells (CS6, CS7), and by the test of clients and connectors (CN4), in 0.4.0.

**How it showed.** A restored cell that waited for another cell gave a `max` an hour below a value that it had issued. It
said that living tenants did not exist, and `tso tenant list` gave none and exited 0. A store that awaited its restore denied
tenants too, so `--manage` gave 404. Commands on tenants were refused for good in both states.

**Cause.** A read was checked for being current, and that was taken to mean that the catalog knew the tenants. Requests for
timestamps had their own checks for both states. Each other read had one of them, or neither.

**Fix.** [One gate](../decisions/gate-of-reads.md), in `catalog/gate.go`, whose refusal is retryable.

**Cost.** A command on tenants before `tso init` fails after 3 s, and not at once, and no longer matches `ErrRefused`. A list of
a store without groups fails, where it was empty. Lists and bounds wait while a tenant's arrival is half done.

**Tests.** `TestStoreWithoutGroupsSaysNothingOfTenants`, `TestRestoredCellSaysNothingOfTenantsUntilItKnowsThem`,
`TestHaltedStoreSaysNothingOfTenants` and `TestCatalogThatDoesNotKnowItsTenantsSaysSo`.
