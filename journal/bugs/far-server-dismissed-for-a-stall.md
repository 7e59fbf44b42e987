# A far server was dismissed for a brief stall

Date: 2027-01-09. Found by an audit of the tests (J17).

- **How it showed.** With round trips of 1.2 s, `--lease 30ms` and busy CPUs, calls took 11 to 24 s.
- **Cause.** Any stall of 30 ms cost a failover, which takes 4 s at that distance.
- **Fix.** Silence is borne for at least the server's measured distance, up to 0.9 s.
- **Cost.** A far server's death is noticed that much later.
- **Test.** `TestFarPrimaryIsNotDismissedForAStallShorterThanItsRoundTrip`.
