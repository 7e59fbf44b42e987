# Renewing the members' certificates for the same keys stopped every client

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** An independent tester had an outside authority renew the members' certificates in time, for the
  same keys. When the old ones expired, every running Go client and agent stopped for good. With new keys they all
  stalled for 2.3 s.
- **Cause.** [Vouchers](revoked-member.md) brought it. A client remembered each member's certificate, and replaced
  the record only for another key, so it kept the old expiry. Nor did it look at a certificate again before that.
- **Fix.** Each handshake replaces the record. A client in use fetches a member's voucher again at a random time, from
  3/8 to 3/4 of the way to the certificate's expiry, and so on from there. It forgets a member whose certificate has
  expired, and then fetches at once.
- **Cost.** A client makes about 20 more handshakes with each of its members in the life of a year's certificate that is
  renewed at the last moment, and a few if it is renewed in good time. They are in the background.
- **Test.** `TestMembersVouchOnceTheirCertificatesAreRenewedForTheSameKeys`, which failed before, and
  `TestClientLooksForARenewedCertificateBeforeTheOldOneExpires`.
