# The peak on many machines, without needless moves

Date: 2027-01-10

## The questions, each written before its run

One machine has no starved hosts and no network that queues, so it cannot answer these.

1. **Which of our own waits make the tail, and does the series work with a silent zone?** A third of the peak is enough: 20 servers use gatherers.
2. **With the balancer's and the seals' changes, do the moves stop, and what is left?** The same size, once for each batch of changes.
3. **At the whole peak, three times in turn with 0.4.0, are the aims met?** A call's wait depends on the slowest of 60 servers, so this takes the full size.
