# A server reads in turns, and its rounds overlap

Date: 2027-01-08

- **Problem.** A request cost a server three times what it cost an echo, and a burst could leave its waits at over 10 ms.
  [The roofline](roofline.md) found most of the cost in wake-ups and renewals.
- **Choice.** One thread reads grants and requests, and leaves requests in their socket until a round can begin. Rounds
  overlap, and a busy server's go to a bare majority. Members answer on several cores.
