// Package pd lets TiKV's unmodified PD (Placement Driver) client use the oracle. A PD keyspace is a tenant.
//
// The PD client sees the store's members as PD (discovery.go), and the timestamp servers as PD's timestamp service
// (timestamps.go). Any server answers for any keyspace, and assignment.go decides which one a client is told to use.
// A member forwards for a client that has lost its server, or another member (detour.go).
// An agent plays both parts by itself.
// Start reading at Register.
//
// # What the client can expect
//
// GetTS, GetLocalTS and their Async forms give timestamps, or an error that says what is wrong with the keyspace. Calls
// that overlap get their values in any order. GetMinTS and the calls about members and keyspaces get true answers. The
// rest get a prompt error or an empty answer.
//
// A keyspace may be given by number, or in decimal as a name. An unknown name fails the constructor, once its tries are
// used up. With a number, a client may start while its tenant cannot be served, and is served afterwards. If the member
// that the client chose fails in the middle of its constructor, it tries only that one, by default for 100 s, and every
// call then says "tso client is nil".
//
// Moves, splits and merges cost a wrapped client no error. When its server dies, the calls under way fail, as they
// would with PD.
//
//   - If the client loses its server, or the network hides that, its member forwards its calls from 3 s later. The
//     member names a server again within a minute, or after 4 s if it is busy. That change fails the calls under way
//     too.
//   - If its member falls silent too, as when a zone is lost, the client takes 6 s, or rarely 9, to ask another. That
//     member forwards its calls for a few seconds, and then names a server. Silences that come a few seconds apart can
//     cost 12 s.
//   - A client that lets concurrent calls of GetClusterInfo share one request can wait 2 s longer for a new server, if
//     the store still hears the old one. The client of PD's release-8.5 does not share them.
package pd
