# A create of new tenants brought back one that was being deleted

Found by the test of the operator's tools (OT3), in 0.4.0.

**How it showed.** One caller deleted a tenant while another created it with `MustBeNew`. In either order the create must
be refused. Of 300, 33 to 67 passed, so the tenant was served again, and its delete ended in `ErrNoBound`. No fault was needed.

**Cause.** Only the leader's review checked that the tenant had never been deleted. Its argument was that any command in
between would supersede the create. But a delete has two entries. One that was accepted before the create's basis, and
carried after the review, superseded nothing. A split could likewise pass for the repeat of a larger one that was under way.

**Fix.** The review waits for the transfers of earlier commands, at every version. From version 6 the catalog also repeats
the review's guards as it applies the entry. [The decision](../decisions/checks-hold-when-applied.md) lists every check.

**Cost.** Such a create waits at the leader, where it used to wait in the log. At version 6 the guards run twice.

**Tests.** `TestCreateOfNewTenantsNeverFollowsADeleteThatIsUnderWay`, `TestGuardsAreRulesOfTheLog`, and
`TestConcurrentCommandsFollowASequentialModelAtVersionFive`. `spec/guards.pml` models the rules.
