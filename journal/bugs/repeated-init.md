# Repeats of `init` kept every other command out

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** In 4 of 102,000 fresh seeds at c967ba4, such as 179917978310317, a healthy store accepted no command
  for 10 s. Each was refused with "the command could undo a later init".
- **Cause.** A command is [refused if another has named the same thing since it was sent](../decisions/late-commands.md). `init` and
  `restore` named everything, even when the cluster existed already and they changed nothing. So each repeat refused all
  the commands that were queued behind it. Their senders tried again, which made the queue longer, until it always held
  a repeat.
- **Fix.** Only the `init` or `restore` that made the first groups names everything. A repeat succeeds whatever was done
  before it, so a late command cannot undo it: the result is the same as if that command had come first.
- **Cost.** One more field in the catalog's record of a command.
- **Test.** `TestOnlyTheFirstInitOrRestoreSupersedesOtherCommands`. The four seeds pass with this fix alone.
