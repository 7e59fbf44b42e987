# A new TiKV client is late if one member's link loses half of its packets

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member of four lost half of its packets to and from a client's machine. Of some hundreds of new
  clients, one or two in each run took 21 to 24 s. Running clients were served within 9 s.
- **Cause.** Not traced. The constructor keeps to the first member that answers, and probably waits there while TCP
  repeats its packets ever more slowly. The client's code is not ours, and no fix in the member was tried.
- **Test.** `TestClientThatIsMadeByTheBookIsServedThoughOneMemberLosesHalfOfItsPackets`, in `test/pdclient`, fails at
  times, so it runs only on request.
