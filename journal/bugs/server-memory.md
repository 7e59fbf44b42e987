# A server's messages could exhaust a member

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, four messages of 4 MB took 3 GiB of a member's memory.
- **Cause.** A message was decoded before its sender's role was checked, and one byte can decode to a record of
  hundreds. A frame of 192 MiB was read before its size was refused, and one key could open thousands of links.
- **Fix.** The size is checked in the frame's header. The sizes of the fields and the lengths of the lists are checked
  before anything is decoded. One server gets four links, and one of its messages is handled at a time. Its HTTP and
  gRPC connections count against `--client-memory`.
- **Cost.** A server's message is scanned twice, except a renewal.
- **Test.** `TestMessagesOfAServerCannotExhaustAMembersMemory` and
  `TestOneServersKeyGetsFewLinksAndOneMessageHandledAtATime`.
- **Attacked.** An independent check read the limits on links, compressed messages and decoding, and found no way round
  them.
