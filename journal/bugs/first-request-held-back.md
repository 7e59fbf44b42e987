# Just after a failover, a call was not sent to its primary for 200 ms

Date: 2027-01-10. Found as [a regression of the lost zone](../decisions/second-gains.md), from about 95 ms to 300. It was in no release.

- **How it showed.** In a trace of the longest calls, each began with a watch to a standby, and its healthy primary was first asked
  280 to 340 ms later. Without `sparesSuccessor` six runs had 92 to 116 ms, and in turn with them, six with it had 105 to 348.
- **Cause.** For a second after a failover, a late tenant sends a copy and no retry. But a tenant's wait outlasts a caller that gives
  up, so its next call begins late, and that call's first request was taken for a retry. The standby had had a queue, and only kept
  the copy. The generator meets this often, since it cancels a call in the core when its shortcut is answered after all.
- **Wrong guess.** That the tenant had left a dead forwarder. A scenario with forwarders showed nothing.
- **Fix.** Only a request that the primary has already been sent is held back.
- **Test.** `TestCallersThatGiveUpAsAZoneIsKilledAreServedAtTheirNextCalls`: 254 to 332 ms under four seeds before, and 41 to 87
  under 48 now.
- **Gain.** With the fix, the lost zone cost 100, 75 and 103 ms.
  A later build had 145, 108 and 109, with 28 ms for no fault, 55 beside a starved server and 46 for a killed one, as medians of three.
