# Revocation while the cluster runs

Date: 2027-01-04

**Superseded in part.** Clients now [check for revocations](../bugs/revoked-server.md).

- **Problem.** To end one stolen key, an operator had to replace every certificate and restart every process.
- **Choice.** The running cluster revokes a public key, by its hash. A client's ticket names its holder's key, so
  revoking one client disturbs no other.
- **Deciding figure.** None; reasoned.

---

## The problem

A review showed that tickets and stolen secrets outlived the documented revocation. [The first repair](attacks.md) marked each secret with
the authorities that it was made under. But to end one client's key, an operator still had to replace every certificate and restart every process.

The choices below were reasoned, and not measured against each other. The tests in `test/revocation/revocation_test.go` and eight planted bugs check the result.

## What is revoked

| option | verdict |
|---|---|
| A hash of the certificate | If (r, s) is an ECDSA signature, so is (r, −s), and the thief has a new hash. A test makes such a twin, and TLS accepts it |
| The serial number | Misses a second certificate for the same key |
| The name | A server's name is its address, which its replacement needs |
| **A hash of the public key** | It is what the thief has. An authority has one too, so the same command ends a stolen authority, and the marks on secrets could be deleted |

## Tickets and secrets

Retiring the secrets at every revocation would have been the smaller mechanism, with no change to tickets. But every client would then do a
handshake whenever any one was revoked. So a ticket names its holder's key, for 8 bytes a datagram, and only a process's key retires secrets.

A request pays one atomic load: a cached ticket records the keyring's version, and is checked afresh when that changes.

We first thought of numbering the generations of secrets in the catalog. A stolen member could then plant a secret that claims the next number.
So secrets carry no claim. A process retires all that it holds when it learns of a revoked process, and takes new ones only from a member that knows as much.

Dropping the secrets at once would send all clients to the store together, and each would wait. So retired tickets work for 6 s, and a bit in each reply says to renew.
A retired secret is kept after that, only to tell idle clients the same. Without that they would wait out a second of silence from the store.

Processes used to fetch secrets on a timer, and when a ticket named an unknown one. That could leave a new secret unknown for 250 ms.
A long poll replaced both, and [later gave way](smaller-network.md#secrets-come-back-along-the-link) to the peers' links.

## What the first design missed

- **A server that is cut off from the store still forwards,** and never hears of the revocation. A timer would stop it forwarding in every partition.
  Instead, forwarded requests name the forwarder's list, and a primary refuses those from an older one.
- **A member's disk does not show the last entry as committed.** Killed just after the command, members started without the revocation. The command now
  submits it twice, since the second entry saves the first's commit.
- **A thief can connect to a process that has just started.** So a process hears no peer until a member, which it dialled itself, has sent its list.
- **A revoked member is cut off before it learns why,** and would go on issuing tickets that nobody accepts. It now stops when another member refuses it.
  For that a revoked certificate completes its handshake, and gets a 403.
- **That 403 also reached processes whose files had been replaced,** on their old connections, and they logged a false alarm. The first run of the tests showed it.
  A connection that predates the revocation now gets a 503.

## Left open

Clients do not learn the list. Sending it with tickets would not help a client that talks only to the thief. We did not time a retirement with thousands of clients;
they have about 3 s in which to begin their handshakes, and 3 s more to finish.
