// Package port takes in the connections at one address: it limits them, tells their protocols apart, and hands each of HTTP and
// gRPC to its server. Packages transport and local decide who is at the other end.
//
// # What each process allows
//
// Package share divides these among the parties that want them. Some are enforced by packages api, transport and store.
//
//	connections of clients and viewers, and servers' for HTTP or gRPC   16,384
//	memory for those connections                                        --client-memory
//	connections of members and operators, and servers' links            4,096
//	connections with no certificate yet                                 8,192, each for 5 s and 32 KiB
//	tunnels from known IPs, with no certificate yet                     8,192
//	links from one server                                               4, with one message of 4 MiB at a time
//	proposals of one server, at each member                             2,000 a second, and fewer if long
//	messages that arrive in fragments                                   5 MB: one for each of 64 processes
//	an idle connection                                                  2 minutes
//	an HTTP request                                                     100 headers, 16 KiB and 5 s
//	gRPC                                                                1,024 calls on a connection, and
//	                                                                    1,024 requests on a stream
//
// The pools of connections shrink in proportion if the process may open fewer than 32,768 files. A connection is
// charged for each call from its first frame to its last, for what it has sent and is unread, and for each reply until
// it is written. The charges are estimates, with room for the garbage collector.
//
// # Callers with no certificate
//
// From any number of addresses, such callers cannot delay the handshake of a process whose IP is known, unless they
// have a known IP themselves. An IP is known once a process's key has been shown there. Each key counts for two IPs,
// and for none once it is revoked. A tunnel is weaker than TCP here: a flood of datagrams delays a new one from any IP.
// If its IP is not known, so do connections from hundreds of addresses, even idle ones.
//
// By many pings, such a caller can have new clients sent to servers for their handshakes. No datagram gets a larger one
// in reply until its sender has shown that it receives at its address.
package port
