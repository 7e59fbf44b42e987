# Anyone could crowd the processes' slot for handshakes

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** By reading. A process says in its TLS hello that it is one, to get a slot apart from clients, and
  anyone can say so.
- **Cause.** The slot is chosen before any certificate is seen. It was shared by address, so an attacker with many
  addresses took most of it.
- **Fix.** The slot is only for IPs at which a process has shown its certificate, on a link in either direction. Others
  who say so share a third slot.
- **Cost.** One more handshake may compute at once. The first handshake from a new IP can still be crowded, since
  nothing tells it from a stranger's.
- **Test.** `TestStrangersThatPoseAsProcessesDelayNoHandshakeOfAKnownOne`.
- **Attacked.** An independent check showed one server's key from many IPs. All of them entered the slot, and stayed
  after the revocation. Enough would have pushed the real ones out. Now a key counts for its last two IPs, and for none
  once it is revoked: `TestOneKeyMakesFewIPsKnownAndNoneOnceItIsRevoked`.
