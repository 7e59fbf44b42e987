# Seeded runs excused more than the promises do

Date: 2027-01-09. Found by an independent reading of the simulator's judges.

- **How it showed.** A leader that never recorded a diskless member's savers passed the 60 seeds that begin with a failed
  disk. Two slow clocks of six excused any lag up to their error, for the rest of the run.
- **Cause.** Each of six excuses named its fault, but not how long or how large the effect may be.
- **Fix.** One is gone, and five are narrower. [The decision](../decisions/judges-of-seeded-runs.md#narrowed-excuses)
  says how, and which are still wider than the promise. **Open** in that part.
- **A false alarm, too.** One entry can end several transfers, and a lead then passes along all of them, as the
  guarantees say. The judge followed it for one step, and so failed four of about 16,000 fresh seeds, such as 8100002415
  and 8100013109 at 2732d27b. It now follows the whole chain. A second reader found that sound, with one slack: a move
  that has just been called off counts as a step too.
- **Cost.** None to the product.
- **Test.** `TestPromisesHoldThoughOneMemberVotesFromMemory` now catches the planted bug "the record of a diskless member
  never names its savers". The other narrowings have no planted bug of their own.
