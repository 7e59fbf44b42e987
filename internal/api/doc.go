// Package api serves a process's HTTP and gRPC endpoints. The handlers check the client's role, limit the resources
// that a client can use, and translate each call for the Oracle or the Store, which make every decision.
//
// Start reading at Serve. Every request for timestamps, in any protocol, passes through askAs in ask.go. The roles
// that may make each call are listed in access.go.
//
// # How long a request is kept
//
// A server that forwards keeps a call for at least a second if the primary dies meanwhile, so that the successor can
// answer it. A member that forwards keeps a call for 5 s. It redirects a caller that has asked it steadily for 10 to
// 25 s, and any caller once it forwards over 3,000 requests a second (forward.go). On a stream, it forwards only a
// request that sets neither mode nor acknowledge. A stream's redirects always name the primary first, so if that is
// silent, the caller should try the route's other servers.
//
// An agent keeps a request for 5 s too. While over 512 requests wait, it refuses at once the excess of a tenant that is
// held back, as package agent defines that. A 503 has "Retry-After: 1", but a caller may retry sooner.
//
// # The service Admin
//
// admin.proto is the reference. A change without based_on is refused with INVALID_ARGUMENT, unless it is a dry run. In
// the JSON that the service returns, an ID is a number below 2^53, and a decimal string from there on. The outline of a
// deleted tenant has deleted_at.
package api
