# Jitter alone moves tenants

Date: 2027-01-10. Found by the review of release 0.4.0. **Open:** it is RV2 in the known issues. Worse bugs took the
time.

- **How it showed.** In the simulator, with 60 equally far servers, jitter brought 1,620 moves in the first minute.
- **Cause,** by reading. `compareDistances` compares each server's best sample with the best of all servers, which is
  lower by chance.
- **A possible fix,** not made. Follow only the zones that clients are told, or believe a guess only where round trips
  to the members differ by zone.
- **Test,** marked as expected to fail. `TestJitterAloneMovesNoTenant`.
