# PARKED could follow the final response on a stream

Date: 2027-01-09. Found by a review of 0.2.0's design (V7).

- **How it showed.** In a unit test. A client that is written from the proto would wait for a further response for ever.
- **Cause.** A large batch of answers is delivered by a goroutine of its own, so a later event's answer can overtake it.
- **Fix.** The stream drops an acknowledgement whose request has been answered.
- **Cost.** Two small allocations for each streamed request that asks to be acknowledged.
- **Test.** `TestNothingFollowsAFinalResponseOnAStream`.
