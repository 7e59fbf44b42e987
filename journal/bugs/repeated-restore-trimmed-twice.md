# A restore that was repeated while under way was refused

Date: 2027-01-09. Found in the simulator, once its made-up backups had a term, as all real ones do.

- **How it showed.** The restore took effect, but its repeat failed with "this cluster has groups already".
- **Cause.** `Trim` reduces a repeat's backup to what identifies it, and left out the term. Trimmed again, it
  looked like another backup.
- **Fix.** `Trim` keeps the term. The operation's digest still leaves it out, so no rule of the log changes.
- **Cost.** None is known.
- **Test.** `TestARestoreThatIsRepeatedWhileUnderWayPutsItsBackupInTheLogOnce`.
