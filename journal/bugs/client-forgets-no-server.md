# A client never forgets a server

Date: 2027-01-10. Found by the review of release 0.4.0. **Open:** it is RV7 in the known issues. Worse bugs took the
time.

- **How it showed.** By reading. In a unit test, a client in an outage then asked an address that no route had named for
  over a day.
- **Cause,** by reading. `findOrAddServer` only adds.
- **A possible fix,** not made. Drop servers that no route has named for an hour.
- **Test,** marked as expected to fail. `TestClientAsksNoServerThatHasBeenGoneForADay`.
