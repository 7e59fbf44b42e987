# One member's death broke a TiKV client that was starting

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Clients started while the first member in their list was killed, paused or cut off. Between 1 and
  13% of them hung for 100 s, and most then said "tso client is nil" for good. The documents said that this took an
  outage of the whole store.
- **Cause.** Once it has chosen a member, the constructor asks only that one, and does not list the members again until
  it has returned.
- **Fix.** The guide's recipe allows the constructor few tries, and makes another client if it or the first call
  fails.
- **What no design can fix.** No live process hears from such a client, and an answer can name only one leader.
- **Cost.** A loop in the caller. A silent member costs it three timeouts.
- **Test.** `TestClientThatIsMadeByTheBookIsServedThoughItsMemberDiesMeanwhile`.
  `TestClientOutlivesItsMemberInTheMiddleOfItsConstructor` shows the limit.
- **Attacked.** With a member paused, an independent tester found three tries to take 10.4 to 10.6 s. The recipe now has
  two, which was not measured.
