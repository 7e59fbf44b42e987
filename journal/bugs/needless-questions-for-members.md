# After an outage, clients asked servers for members that were answering

Date: 2027-01-10. Found by counting a simulated server's requests by kind, in `surge-60%`.

- **How it showed.** For 5 s after the store's return, 1,000 clients sent 150 to 250 requests a second for the members' addresses, beside
  2,000 calls.
- **Cause.** A member that knows nothing new does not count as an acknowledgement. A patient client noticed that timeout only at its next
  question, over a second later. By then the answer was too old to show that the store was there.
- **Fix.** The store is not silent if it has answered the latest question.
- **Gain.** Waits were normal after 7.9 s and not 8.9, as the mean of four seeds. That is within their spread.
- **Test.** `TestClientAsksNoServerForTheMembersWhileTheyAnswer`.
