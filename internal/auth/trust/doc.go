// Package trust establishes who is at the other end of a TLS connection. It issues certificates (Authority), loads
// and reloads them (Credentials), and reads a role and a name out of them (Identity). Start with Identity.
// docs/threat-model.md says what a stolen key can do.
//
// # Dates and renewal
//
// Each machine judges a certificate's dates by its own clock. Those of `tso cert` are valid from 1970, so only a clock
// that is past their expiry matters. An outside authority's certificates also need clocks that are past their start,
// and may be renewed for the same key.
//
// A connection is closed when the certificate that opened it expires, or an authority above it does, and the metrics
// give that date. Go clients and agents look for a member's new certificate in the background. One that has missed it
// waits for a handshake at the expiry.
//
// A holder keeps its working certificate if others would refuse the new one: for its chain, dates, usage or role, or
// because it is revoked. A process also keeps it if the new one is for another address, or has lost its host name. A
// member may be reached by any host name in its certificate, but a server only at its advertised address. The sender
// that a message names must be the address in its certificate.
//
// Without --new-authority, `tso cert` refuses a directory whose authority is missing.
//
// # Revocation
//
// What is revoked is a certificate's key. `tso cert` makes a new key at each renewal, and leaves the old one working.
// Every process that hears of a revocation closes that key's connections, and its tso_revoked_keys rises. While the
// store's disks are full, a revocation may take effect though the command fails, and must be repeated to last.
//
// Each party reads revoked.crt, which is plain PEM, as it starts and within seconds of a change. Until its next start
// it ignores a damaged file, and an entry that its own certificate depends on.
//
// The store's list holds 4,096 keys in force. A key is in force until four days after its certificate expires. If the
// list is full, the command is refused. The operator then appends the certificate to a member's revoked.crt, and that
// member tells the other processes. Expired keys stay listed until 12,288 others expire later, so a fast clock brings
// no key back. If an authority has signed one key several times, the operator must revoke the certificate that expires
// last, and never sign that key again.
package trust
