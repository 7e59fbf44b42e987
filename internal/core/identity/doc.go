// Package identity decides which cluster a list of the store's addresses stands for. Clients, servers and commands use
// it when they start with no cluster's ID.
//
// An address outlives its member, and may pass to another cluster, so the first to answer must not decide. But the
// cluster that the list was written for has had all its addresses, and a cluster remembers its former members. So each
// process that answers says which of the addresses its cluster has had, and a Chooser weighs the answers.
//
// A cluster remembers its last 60 former members. A restored one counts among them the members of the cluster that it
// replaces. The choice goes by these rules, and the caller keeps trying until one of them holds:
//
//  1. A cluster that has had every address on the list is chosen at once.
//  2. When every address has answered, or after 1 s, the choice is the cluster that has had, or answers at, more of the
//     addresses than any other, if that is over half. So a mistyped address costs a second.
//  3. After 2 s, half of the addresses will do, and so will all but two, if that cluster has had none of them. They are
//     then aliases, such as DNS names for members that advertise IP addresses. A proxy that passes only TCP counts as
//     an alias.
//
// Rules 2 and 3 can choose wrongly while the right cluster's members are silent. An ID prevents that, and so does an
// authority for each cluster.
//
// A server must still reach the members at their own addresses. One that the store does not know yet needs at least one
// of those on its list. Until it has groups, a cluster tells its ID only to operators and to its own servers, since it
// may become a drill.
package identity
