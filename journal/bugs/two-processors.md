# A busy member had two processors for all its other work

Date: 2027-01-10. Found by a reading of the design (RV4).

- **How it showed.** In a unit test with a member's nine readers, a timer was 19 ms late beside two long jobs, on idle cores.
- **Cause.** A reader keeps one of Go's processors while it waits, and the shell left only two more. The slots for handshakes were sized by the
  raised number, so they could take both.
- **Fix.** The processors are the readers plus the cores, and two at least. Clients' handshakes get half of the cores, and four at most.
- **Cost.** None was seen in [a calm cluster](../decisions/behind-is-not-blocked.md#what-it-costs-a-calm-cluster), and no gain either. A process
  of one or two cores now does one client's handshake at a time, where it did two or three. Servers of several cores were not timed.
- **Test.** `TestReadersLeaveAProcessorForEachCore`.
