# A revocation strands a client that has returned no value

Date: 2027-01-06. Found by an independent tester. [Fixed on 2027-01-09](unserved-client-lost-its-members.md), so its
test is no longer marked.

- **How it showed.** Three members of four were replaced. Six new agents reached only the last old member, which named
  the new ones. It was then replaced too, and its key revoked. No agent was served, though all now reached every member.
  If the revoked member still answers, a call can end with an error that wrongly blames the client's own certificate.
- **Cause.** Two live members list the old one as revoked, so the client [starts over](../../internal/core/client/doc.go).
  If it has returned no answer and was given no cluster's ID, it chooses its cluster again, since a thief may have named
  that too. `StartOver` then keeps only the configured addresses, and those are all dead.
- **What is left to try.** Keep the two accusers' addresses beside the configured ones. That is not safe as it stands: a
  client chooses the cluster that has had its addresses, and a thief can name members of another cluster under the same
  authority. So the accusers must only be asked whether their cluster has had the *configured* addresses, and must not
  count among those. The chooser has no such addresses yet. No fix has been tried.
- **Test.** `TestUnservedClientKeepsTheLiveMembersWhenItsFirstIsRevoked` is expected to fail.
