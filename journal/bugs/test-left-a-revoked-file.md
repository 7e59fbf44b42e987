# A test's cut-off server learned of a revocation from a file

Date: 2027-01-09. Found by a run of the tests on a busy machine. It is no bug of the oracle.

- **How it showed.** `TestServerThatIsCutOffFromTheStoreForwardsNothingForARevokedClient` once said that the server had
  heard of the revocation.
- **Cause.** `tso cert revoke` writes `revoked.crt` to each holder's directory, and the test removed those files only
  after the command. A server rereads the file while it runs. With a pause of 1.5 s between the two steps, the test
  failed in the same way.
- **Fix.** The test gives the command copies of the certificates, so it finds no directory to write to.
- **Cost.** None to the product.
