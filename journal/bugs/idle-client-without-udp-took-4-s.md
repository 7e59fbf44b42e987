# An idle client without UDP took 4 s to follow new members

Date: 2027-01-09. Found by a review of the documents against the tests (J31).

- **How it showed.** The documents promise 3 s, and the test allowed 4.
- **Cause.** A poll that was skipped, since an answer had just come, put the next off by a whole interval. Members were
  then tried on streams one at a time, half a second apart.
- **Fix.** The next poll counts from the last answer. After two unanswered polls, all members are asked on streams,
  once.
- **Cost.** When the store falls silent, such a client opens its streams to the members within 0.7 s, and not 1.5 s.
- **Test.** `TestIdleClientWithoutUDPFollowsAChangeWheneverItsMemberGoes`, which now allows 3 s.
- **That test was still too kind,** since its client polled at the very moment of the change. With the true schedule, the
  client took up to 3.2 s. Polls now come every 2 to 2.25 s, and not 2 to 2.5 s, which is 6% more of them.
