# An interrupted `create --above` neither finished nor was undone

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** The operator gave up after the command's first entry. The tenant's offset came into use for good,
  and the tenant was never made, so a later plain `create` started at the abandoned target.
- **Cause.** The first entry only announced the offset. The tenant was made when the command was repeated, which needs
  an operator who still waits.
- **Fix.** The catalog remembers the tenant with the announcement, and makes it in the entry that puts the offset in use
  (`core/catalog/creations.go`). A later delete cancels that. If its group is full or merged away by then, it goes to
  another. We did not make the tenant at once and suspend it, because a tenant that exists must be served within 10 s.
- **Cost.** The catalog gains a table. The command takes one more fence, since its repeat finds the tenant there. If
  other commands have filled the whole cluster between the two entries, the tenant is still not made.
- **Test.** `TestInterruptedCreateAboveFinishesOrIsUndone`, `TestInterruptedCreateAboveUndoesNoLaterDelete`.
- **Attacked.** An independent check read the fix against later creates and deletes, and found no hole. The test fails
  without it.
