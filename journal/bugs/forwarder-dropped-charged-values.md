# A forwarder dropped values that a limited tenant had paid for

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With the store 25 ms away, a tenant asked a server that was not its primary for 2,000 values every
  3 s, under a limit of 1,000 a second. It was refused for 13 to 25 s.
- **Cause.** The primary charged the request, and waited for the store to confirm it. Meanwhile the forwarder repeated
  it. The repeat was over the limit, and that refusal ended the call just before its values came.
- **Fix.** After a repeat, a forwarder waits 200 ms and asks once more before it passes such a refusal on.
- **Cost.** Such a refusal comes 200 ms later.
- **Test.** `TestForwarderKeepsValuesThatArriveAfterItsRepeatWasThrottled`.
