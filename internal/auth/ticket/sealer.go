package ticket

import "crypto/cipher"

// Sealer is a copy of what it takes to talk to servers under one ticket. It is for a process that plays thousands of
// clients, where each of the pointers that Cache.Seal follows misses the processor's cache. It notices no renewal or
// expiry, so its holder must replace it often. The zero Sealer seals and opens nothing.
type Sealer struct {
	key    cipher.AEAD
	ticket [fixedBytes]byte
	ranges []byte // The rest of a ticket that names tenants.
}

// Sealer returns the Sealer of the current ticket, or the zero Sealer. Like Seal, it calls FetchIfDue.
func (c *Cache) Sealer() Sealer {
	c.FetchIfDue()
	if !c.HasTicket() {
		return Sealer{}
	}
	t := c.current.Load()
	return Sealer{t.servers, [fixedBytes]byte(t.ticket), t.ticket[fixedBytes:]}
}

// Seal is Cache.Seal, for a request to a server.
func (s *Sealer) Seal(buffer, datagram []byte) []byte {
	if s.key == nil {
		return nil
	}
	return encrypt(s.key, append(append(append(buffer[:0], kindRequest, version), s.ticket[:]...), s.ranges...), datagram)
}

// CanOpen reports whether an envelope is a server's ordinary reply under this ticket. Any other needs Cache.Open.
func (s *Sealer) CanOpen(envelope []byte) bool {
	return s.key != nil && len(envelope) >= replyHeadBytes && envelope[0] == kindServerReply && envelope[1] == version &&
		be.Uint64(envelope[prefixBytes:]) == be.Uint64(s.ticket[serialAt:])
}

// Open is Cache.Open, for an envelope that CanOpen accepts.
func (s *Sealer) Open(envelope []byte) (datagram []byte, err error) {
	return decrypt(s.key, envelope, replyHeadBytes)
}

// Serial returns the number by which the envelopes of a request and of its replies name their ticket, or zero.
func Serial(envelope []byte) uint64 {
	switch {
	case len(envelope) < prefixBytes+serialAt+8:
		return 0
	case envelope[0] == kindRequest:
		return be.Uint64(envelope[prefixBytes+serialAt:])
	}
	return be.Uint64(envelope[prefixBytes:])
}
