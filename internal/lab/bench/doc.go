// Package bench puts a database's load on the oracle, records every call, and measures how long callers waited.
// The load is open-loop: a request is timed from when it was due, even if it was sent late.
//
// Start reading at [Workload] and [Load], the generator that any test can use for traffic. [Run] is the whole of
// `tso bench`.
//
// docs/benchmarking.md has the steps. This comment has the limits of the generator, and the rarer figures.
//
// # Raw clients
//
// A library client costs, with the generator, 60 to 100 µs of CPU a request. A raw one costs less as its thread gets
// busier, down to about 12, which client_cpu_us_per_request gives. With --fault a raw call costs about twice as much,
// unless a thread is given over 20,000 a second. Quiet clients then keep old timeouts for longer than the library
// would. Dozens of servers need more threads, because a sender pays to wake each. So does a cluster that is overloaded
// or failing, because retries cost several times as much as other requests.
//
// Raw clients need Linux, and share sockets. They send only datagrams, so they cannot go with --via or --pd. Behind a
// queue they send fewer and fuller datagrams, as the library does. But each call has a request of its own, where the
// library would combine a client's calls for one tenant.
//
// # Starved machines
//
// These faults stop processes for 70 ms in every 100, for --fault-for. The balancer stays on, and needless_failovers
// counts only those of healthy servers.
//
//	starve         the server with the most primaries
//	starve-sixth   that server and others, a sixth of all
//	starve-zone    that server's zone, with its members
//	starve-leader  the store's leader
//	starve-member  another member
//
// # Zones
//
// With --home-zones and no --warmup, the warm-up lasts until the share of the clients' packets that cross between zones
// is under 2%, or has not fallen by two points in 10 s. Raw clients are told their zones, and the library's find them
// out. --zone-rtt is at most 400 ms. Zones need Linux, but no privilege, and hold about 250 processes. They cannot go
// with --agents, --pd, --echo-at or --thin-echo.
//
// Every packet passes a relay, which adds about 0.1 ms to a round trip, within a zone too. It has a thread for every
// four cores, and each keeps time up to about 80,000 datagrams a second.
//
// # Further figures
//
//	answered_per_s                timed requests that were answered at all, however late
//	agent_cpu_us_per_request      falls as an agent gets busier, and as more calls share a connection
//	warmup_s                      how long primaries took to follow their clients
//	cross_zone_share              the share of all packets that crossed between zones
//	cross_zone_byte_share         the same, of their bytes
//	cross_zone_client_share       the same, of the packets to and from clients
//	cross_zone_bytes_per_request  bytes that crossed, without IP, UDP or TCP headers
//	relay_lag_p50_ms, _p99_ms     how late the relay passed datagrams on, up to 50 ms
//	relay_cpu_us_per_request      the relay's CPU for datagrams, which is not counted as the clients'
//	clock_error_max_ms            how far a generator's idea of the reference clock could be out
//
// # Many generators
//
// Generators exchange clock readings on the UDP ports in --generators, without authentication. Each needs about 150
// bytes of memory for a call. In a long outage a generator gathers a goroutine for each waiting call, and can then be
// slower to recover than the oracle. With --batch-above 40000, a client's new transactions for a tenant share calls
// while that many are in flight, as a database's would.
//
// The clocks' error is at most four times clock_error_max_ms, plus 0.13 ms. A report keeps the calls around any long
// wait, and the whole histories of some tenants drawn at random.
package bench
