# The Python example kept drawing silent members

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With two members of five paused, 9 of 12,000 calls took over 10 s.
- **Cause.** Each attempt drew a member at random, and waited 1.2 s for it.
- **Fix.** The example takes the members in turn, and waits 1 s.
- **Cost.** None.
- **Tests.** `TestPythonClientIsServedInTimeBesideSilentMembers`, `TestLateThePythonExampleGetsRoundASilentMember`.
