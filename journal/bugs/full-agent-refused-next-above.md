# One tenant shut the others out of `NextAbove`

Date: 2027-01-10. Found by the test of clients and connectors (CN10).

- **How it showed.** With 950 of one tenant's calls waiting by HTTP, 149 of 150 of another's were refused, for a value
  20 ms ahead.
- **Cause.** No call of `NextAbove` could wait in an agent's last eighth of places, whoever had filled the rest.
- **Fix.** A tenant with fewer than 8 such calls may wait in 64 of those places.
- **Cost.** Plain calls are sure of half as many last places on a stream.
- **Tests.** `TestOneTenantsWaitsShutNoOtherOutOfNextAbove`.
