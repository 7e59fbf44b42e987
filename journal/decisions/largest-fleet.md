# The largest fleet: six members and a thousand real servers

Date: 2027-01-10

## The questions, each written before its run

[A thousand servers on one machine](thousand-servers.md) fill its 32 cores and never settle. There the members get no
CPU, so the run cannot say whether they would cope if they had their own.

1. **Do six members carry 1,000 real peers under TLS: when all start at once, when a server dies, when a zone fails and
   returns, and after a blackout?** A member sees only addresses, so 20 servers can share a machine. Those on one machine
   took 0.026 cores each, so four cores leave room for the tunnel and for a start. That is 50 machines, six of eight cores
   for the members, and six of four for the clients.
2. **They do not. With the causes in those profiles removed, do they, and what is next?** The same fleet, once for each set of changes.
3. **How much of what is left is the servers' sharing of machines?** After a zone's loss those were 85% busy, since 20 servers apply each
   delta at the same moment. Take 100 machines with ten each, and ten for the clients.
4. **What does the release do, and what did 0.3.0?** Three runs, each on other machines, since the hosts decide so much.
5. **Members' machines pass barely enough packets for 1,000 busy servers. Is half of that fleet carried with room to spare?** Run 500
   servers with half of the load, on the same machines as the second and third of those runs.
