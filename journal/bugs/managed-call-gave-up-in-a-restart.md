# A managed call gave up after 3 s of a restart of the store

Date: 2027-01-10. Found by the test of clients and libraries (YB4), with real processes.

- **How it showed.** With every member down for 6 s, a `PUT` got 503 after 3 s. It is to keep trying for 25.
- **Cause.** Package `admin` gives up on a store that is out of reach, and the agent repeated only calls that had surely done nothing.
- **Fix.** It repeats those too, as its caller would. If a repeat with `must_be_new` is then refused, the answer is the first 503, since that attempt may have made the tenant.
- **Cost.** A call waits out its 25 s while the store is down.
- **Test.** `TestManagedCallOutlastsARestartOfTheStore`.
