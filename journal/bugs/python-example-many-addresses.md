# The Python example failed with over 32 addresses

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Given 33 servers and no cluster's ID, the example raised `Rejected` on every call.
- **Cause.** It named all its addresses in one `GET /v1/cluster`, which takes 32. The documents did not give that limit.
- **Fix.** It asks about 32 at a time, and the API's guide gives the limit.
- **Cost.** None.
- **Test.** `TestPythonClientTakesMoreAddressesThanOneQuestionHolds`.
