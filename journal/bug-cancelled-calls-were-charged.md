# A limited tenant paid for its cancelled calls

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** While a tenant paid off a debt of 3 s, one caller waited, and another cancelled and repeated a call
  for 1,000 values every 100 ms. The first waited 14 s, though the tenant took half of its limit.
- **Cause.** A request asks for all the values from the oldest waiting call to the newest, those of cancelled calls in
  between included. The primary charged them, which made a new debt.
- **Fix.** When a throttled tenant may ask again, its calls are numbered afresh, without the gaps.
- **Cost.** One pass over that tenant's waiting calls every 200 ms.
- **Test.** `TestThrottledTenantDoesNotAskForTheValuesOfCancelledCalls`.
- **Attacked.** An independent tester, with the store 300 ms away, saw the new numbers make the client drop values that
  were still on their way, again and again. The calls now keep their numbers while a request for them is unanswered:
  `TestThrottledTenantTakesValuesThatWereOnTheirWayThoughCallsWereCancelled`.
- **Still open.** The same tester let the cancelled calls pile up during a partition, and the first request after it asked
  for them all. Left to try: end a request at a large gap.
  `TestTenantDoesNotAskForTheValuesOfCallsThatWereCancelledDuringACut` is expected to fail.
