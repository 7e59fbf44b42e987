# The example in C++ could not read a long error

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** By reading. The example needs `Content-Length`, and would throw on an error that it should repeat.
- **Cause.** Go sends a body of over 2 KB in chunks, and an agent's error quotes a failure at each member.
- **Fix.** Every JSON body states its length.
- **Cost.** One more copy of each such body.
- **Test.** `TestLongErrorStatesItsLength`.
