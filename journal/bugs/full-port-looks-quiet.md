# A server behind a full port can still be taken for a failed one (open)

Date: 2027-01-10. Found by running fixed-seed tests under other seeds (KN28).

- **How it shows.** `TestStallOfOneBusyServerBringsDownNoOther` fails under 3 values of `-sim.seed` in 1,200. CI's pass.
- **Causes.** In two of the three, an overloaded server lost so many grants that it served under 300 requests a second, though it read 620 to 820.
  The detector goes by what is served, so it took the server for a quiet one with a bad link. In the third, a member let a standby's claim through at
  once. By chance only 6% of its own renewals from that server were bad, while other members saw about 40%.
- **What was tried.** A server counted as quiet only if it also read under 300 a second, and claims were held back for a second if it had a queue of
  20 ms. That mended the first two seeds and not the third, and another failed: 2 of 637, so no gain could be shown. It would also excuse for good
  a quiet server whose bad link brings it many repeats. So it was left out.
- **What to try.** Judge by the usual rate of the groups that a server leads, which neither repeats nor lost grants change. And hold a claim back by
  a majority's view of the primary.
