# Uneven grants kept a primary that could not raise its ceilings

Date: 2027-01-06. Found by a sweep of seeds, once the judge [no longer excused](../decisions/excuses.md) 25 ms under a short lease.

- **How it showed.** In seed 407, under a lease of 30 ms, a primary's connections to the store were blocked, and every
  link added up to 25 ms. A large call waited for a new ceiling for over 10 s.
- **Cause.** A server calls itself unready once its raises have gone unanswered for 3 s, but it starts that count afresh
  whenever it hears no member that can commit. Under that lease, 20 ms without a grant counted as hearing none.
- **Fix.** A member's word that it can commit stands for as long as under a lease of 250 ms, however short the lease is.
  The call is then served after 6 s.
- **Cost.** None: a server notices 0.1 s later that the store has stopped, and the count takes 3 s.
- **Test.** `TestPrimaryThatCannotRaiseIsReplacedThoughItsGrantsComeUnevenly`, which fails without the fix under each of
  four seeds. 800 runs that all had such links and a short lease then broke no promise.
