# A member gave useless tickets for days after its clock had been ahead

Date: 2027-01-09. Found by an independent test of clocks that jump (CA6).

- **How it showed.** Members' clocks were six days ahead for a second. New clients then used no datagrams, and without
  TCP were never served.
- **Cause.** Each member had made a secret that lasted too long for any other process to accept, and went on using it.
- **Fix.** A member uses no secret that outlasts the longest that it could make now.
- **Cost.** None.
- **Test.** `TestServersKnowEveryTicketsSecretAfterAMembersClockWasDaysAhead`.
