# A transfer that is under way when the store stops saving leaves its tenants unserved

Date: 2027-01-07. Found by an independent tester. **Open.**

- **How it shows.** One disk of four was full. A merge had been sealed, which stops its tenants at their old primary, and
  another member died before the next step was saved. Other tenants were served, but those were not for the 20 s that
  the tester watched. The window is one or two saves. Moves and handovers use the same seal.
- **Cause.** Only a saved entry ends a seal, and two good disks of four save none.
- **Left to try.** The old primary may not simply go on, since it cannot know that the next step was not saved. It would
  need a majority's promise that the step never will be. That is a new rule on which order depends, and has not been tried.
- **Test.** `TestTenantIsServedThoughTheStoreStopsSavingInTheMiddleOfItsMove`, in `internal/lab/sim`, is expected to fail.
