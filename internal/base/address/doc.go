// Package address reads addresses, host names, lists and other settings as people type and save them, for every command
// and for the Go client. What no process could dial is refused, with the reason. Start with Parse.
//
// A host keeps its spelling, because a process is known by the text of its address, in certificates and on the store's
// disks. Same tells whether two spellings mean one address.
//
// # Addresses
//
// Every command, every TSO_ variable and the Go client's Dial read addresses alike.
//
//   - An address is host:port, with an IPv6 host in brackets. A scheme such as https:// is ignored. Without a port, a
//     member's is 7001 and a server's 7101, and --advertise takes that of --listen. `tso member` needs the port.
//   - Commas, semicolons, spaces or lines separate the items of a list.
//   - A member must be spelled alike in every --peers and in its certificate. Elsewhere the case of a name does not
//     matter.
//   - A host name is looked up when it is first used, and then once a second while its process does not answer. Up to
//     16 of its IPs are tried. Go clients and agents also ask the cluster for the IP, in case DNS is stale or down. See
//     package resolve.
//   - A process refuses to start at an address from which it could not reach the store, such as a name that /etc/hosts
//     gives as 127.0.1.1.
//   - On Linux, a process that listens on every IP replies from the one that was asked.
//
// # Settings
//
// Flags and TSO_ variables are read alike, whether a shell, systemd or Docker passes them on.
//
//   - Spaces, a carriage return, a pair of quotes and a "# comment" are taken off. Whole numbers with leading zeros are
//     decimal.
//   - A value is refused if it has a stray quote, an unexpanded ~ or $NAME, or an end that may be a comment, as in
//     "rack #4". To use such a value, pass single quotes with it: --zone "'rack #4'".
//   - A variable such as TSO_ZOEN or TSO_DATA_DIR is refused if it resembles that of a flag which is unset.
package address
