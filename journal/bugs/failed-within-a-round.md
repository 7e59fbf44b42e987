# A server that failed within a round was given the same load again

Date: 2027-01-08

- **How it showed.** `TestSlowServerIsGivenLess` failed under one seed. The slow server was given a full share four
  times, and was dismissed within a second each time.
- **Cause.** The balancer lowers a failing server's capacity to three quarters of what it carried. It noted that only at
  the start of a round, when this server led nothing. The last figure was 99 requests a second, from before the load
  began, which is too little to learn from.
- **Fix.** What a round gives a server counts as carried at once. That costs one more pass over the groups, in a round
  that plans anything.
- **Test.** `TestServerThatFailsAsSoonAsItIsGivenItsShareIsThenGivenLess`, in `internal/core/placement`.
