# Replacing the authority stranded TiKV's client

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The guide's three steps were followed, in the client's directory too. At the next restart of the
  servers every call hung, for good.
- **Cause.** TiKV's client reads `ca.crt` only in its constructor, and the guide did not allow for that.
- **Fix.** The guide has the missing step: make such clients anew once the new authority has been added.
- **What no design can fix.** A client that trusts only the old authority can be served only by a chain that the old key
  has signed. To go on using that key is not to replace it.
- **Cost.** A restart of TiKV's client, unless it uses an agent.
- **Test.** `TestClientThatIsMadeAfterAnAuthorityIsAddedOutlivesTheOldOne`.
  `TestClientOutlivesTheAuthorityThatItWasMadeUnder` is expected to fail.
