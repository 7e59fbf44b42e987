# A client stayed at a dead member that its list named twice

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With the addresses A, A, B, C and D, and A dead, 5 of 20 new clients got nothing in 15 s.
- **Cause.** The next member to try was the one after the first mention of the last, which was A again.
- **Fix.** A repeated address is passed over.
- **Cost.** None.
- **Test.** `TestClientGoesPastADeadMemberThatItsListNamesTwice`.
