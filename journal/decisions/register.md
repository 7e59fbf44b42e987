# Revocations that outlive the store's disks

Date: 2027-01-05

- **Problem.** The list of revoked keys lived only in the store. So an empty or restored store accepted revoked keys
  again.
- **Choice.** Revoked certificates are also kept in a file beside the others, which store members read as they start.
- **Deciding figure.** None; reasoned.

---

A review found that a revoked operator could run `tso init` on a store that awaited a restore, which sent a tenant back an hour; that a restore
brought back keys revoked since the backup; and that after a renewal `tso cert revoke FILE` revoked the new key and left the stolen one working.
We now keep two files with the certificates, `issued.crt` and `revoked.crt`, and members read the second as they start. No figure decided this:
the options were reasoned, and only the chosen ones were built. `test/security/certificates_test.go` checks them.

## Where a revocation is kept

An empty store has only its command line and its certificates, so the list must come from one of those.

| option | verdict |
|---|---|
| Members write the list to their `--tls` directories | It needs no step from the operator, but fails on a read-only secret, and is lost with the machine |
| Running servers tell the empty store | A restore begins by stopping them. And a stolen server could revoke every operator |
| A flag that makes an empty store accept only a restore | The thief restores a backup of their own |
| A signed X.509 revocation list | It goes by serial number, and [we revoke keys](revocation.md). It also needs the authority's key at each revocation, and whoever can write the file can already write `ca.crt` |
| **The command appends the certificate to `revoked.crt`, and the operator copies that to the members** | It works on a read-only mount, and for another authority with `cat`. If the operator skips the copy, the empty store is as open as before |

Only members read the file. We first meant servers to read it too, but a process takes no secret from a member that lacks a revocation which the process knows of,
so a server with a newer file than the members' would have refused every ticket. One member's file is enough, since members pass on their lists.
A restore puts the keys from the leader's list and the operator's file into the catalog, so later backups hold them.

The file is read only at the start. A running store has the catalog, and Kubernetes does not refresh the mount.
An entry takes about 700 bytes and is never removed, so a Kubernetes secret of 1 MiB holds some 1,400, less the pods' own certificates.

## A file that a renewal has overwritten

The command cannot tell which key was meant. Revoking the earlier keys too could cut off a pod that still uses one, and cannot be undone. So the command refuses, and lists the key IDs.
It uses only a directory whose `issued.crt` holds the operator's own certificate, since another cluster's has the same names with other keys.

## A member that knows of no living member

A process drops its peers' messages until a member that it dialled has sent the revoked keys. A member with an empty disk, whose command line named only replaced members,
therefore dropped the very messages that named the new ones, and never rejoined. It now also dials a member that calls it, at the address in the caller's certificate.
It waits 2 s first, because a thief with a revoked authority's key can make a certificate for any address, and should not win a race against members that are up.
