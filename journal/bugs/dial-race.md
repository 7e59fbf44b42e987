# Dial could panic on a late reply to an earlier client

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A nil pointer, once in a few hundred thousand dials under a stream of stray replies.
- **Cause.** The socket's reader started before `Dial` had stored the connection that the reader's handler uses.
- **Fix.** `Dial` holds the client's lock meanwhile. It costs nothing.
- **Test.** `TestDialSurvivesALateReplyToAnEarlierClient`, under the race detector.
