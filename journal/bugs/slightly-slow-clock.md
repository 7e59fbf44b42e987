# One clock that was under a second slow held every timestamp back

Date: 2027-01-09. Found by the simulator's [judge of lag](weak-judges.md), in four of about 20,000 seeds, such as 770456.

- **How it showed.** Timestamps were up to a second behind while one member was out of reach and another's wall clock was
  slow by as much. That breaks promise 9. It was seen just after a handover only because the judge is strictest then.
- **Cause.** Clocks within a second of each other count as agreeing, and the store then took the lower bound of their
  median. In a bare majority that is the slowest clock. Only a greater error was outvoted.
- **Fix.** The store takes the middle one of the clocks that it hears, whether or not they agree.
- **Cost.** None is known. The time still lies within the bounds that a restart allows for.
- **Test.** `TestBareMajorityOutvotesAClockThatIsUnderASecondWrong`. It was not tried on real processes.
