# A relay's stream that brought nothing was kept

Date: 2027-01-10. Found by running fixed-seed tests under other seeds (KN28).

- **How it showed.** Under seed (3, 5), `TestRelaysStreamThatBringsNothingGetsATrickle` counted 488 batches, where 80 are allowed.
- **Cause.** At a loss of 90%, the relay may answer no datagram for 5 s. Any first reply on its stream then made that a kept stream, even a refusal
  of a starved tenant's copy. A kept stream gets every request, and is not under the relay's bound.
- **Fix.** Such a copy makes the stream a kept one only if it gets values. An answered dial still does.
- **Cost.** If UDP to the relay is blocked just then, its stream is kept only after the search's next dial.
- **Test.** `TestRelaysStreamThatBringsNothingIsNotKeptThoughItsDatagramsAreLost`. The scenario failed under 3 seeds of 40, and now under none of 120.
