# The peak on many machines, without needless moves

Date: 2027-01-10

## The questions, each written before its run

One machine has no starved hosts and no network that queues, so it cannot answer these.

1. **Which of our own waits make the tail, and does the series work with a silent zone?** A third of the peak is enough: 20 servers use gatherers.
2. **With the balancer's and the seals' changes, do the moves stop, and what is left?** The same size, once for each batch of changes.
