# The peak and the target, on many machines

Date: 2027-01-08

## The questions, written before the runs

On 32 cores, 60 servers at 100,000 requests a second already use over 20 cores, and whole Go clients cost 60 to 100 µs
a call. So one machine offers a thirtieth of the peak, and its loopback neither loses nor delays. It leaves these open.

1. **Why do some calls wait for seconds at the peak, with no fault?** Release 0.1.0's did, and neither one machine nor the
   simulator shows it. Each machine's load matters, and not their number. So try a fifth of the peak first: 12 servers
   and nine generators, each as busy as at the peak, with the machines' CPU and dropped datagrams counted.
2. **At the whole peak, are the promises kept through the five faults, and are waits shorter than 0.1.0's?** That takes
   60 servers and 44 generators, with three runs of each build in turn.
3. **Do the target's counts and rates run at once?** Those are 10 million tenants, 50,000 clients, 100 servers and 5
   million requests a second. On 32 cores, 100 servers behind the zones' relay kept 27 cores busy, and none of three
   runs finished in 100 s. Raw clients would need fewer machines than whole ones, but have no streams, which are what a
   crowd turns to in a blackout. So it takes 100 servers and 72 generators, each as busy as at the peak.

The first run for question 3 [collapsed](../bugs/crowd-at-the-members.md), which adds one:

4. **Do the fixes hold against 50,000 real clients?** One machine shows that only for a few hundred, behind a made-up limit.
   The members' load depends on the clients and not on their rate, so try a fifth of the rate first, with 20 servers and 24
   generators. Repeat the whole target only if that holds.

That run did not hold either. It showed a second limit, a member's one reader, which is now mended. Its 20 servers were
also overloaded, since each had five times the target's clients. So the smaller fleet cannot answer question 3.

5. **With those fixes, does the target run with no fault, and at what rate does it come through the faults?** The members get
   eight cores, since the network's tunnel takes over one. Run 5 million a second with no fault, and half of it with faults.
   Go on to the faults at the full rate only if both hold.
