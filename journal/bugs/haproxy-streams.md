# The HAProxy example never answered a stream

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** `ReserveStream` through the example got nothing for two minutes.
- **Cause.** HAProxy waited for the end of the request, in order to be able to repeat it. Without that, it would have
  cut a stream that was idle for 5 s.
- **Fix.** Streams have a backend of their own, which HAProxy closes when their server fails its check.
- **Cost.** The caller of a broken stream repeats its own requests.
- **Test.** `TestStreamThroughHAProxyIsAnsweredAndOutlastsAPause`.
