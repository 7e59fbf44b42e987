# A client never forgot a server

Date: 2027-01-10. Found by the review of release 0.4.0 (RV7).

- **How it showed.** By reading. In a unit test, a client in an outage then asked an address that no route had named for
  over a day.
- **Cause.** `findOrAddServer` only added.
- **Fix.** When a client learns a new address, it stops searching among those that have neither been named nor answered for an
  hour. One that is named again, or answers, comes back.
- **Cost.** A pass over the known servers for each new one. The record of each address is still kept, since an idle tenant's route
  may lead to it. A client that was idle for an hour and then learns an address searches among fewer servers, until it has called them.
- **Test.** `TestClientAsksNoServerThatHasBeenGoneForADay`, which was marked as expected to fail.
