# Directories that were moved after a rollback still counted as copies

Date: 2027-01-09. Found by an independent test of the fixes to the operator's tools (EA4). It is open.

- **How it showed.** An upgrade was rolled back, and the members were moved by copying, and served under 0.2.0. Then all
  started on this release, beside servers without files, and the store waited for an operator.
- **Cause.** Release 0.2.0 neither renews nor removes `origin`.
- **Fix.** None was tried. A member would have to tell a copy that 0.2.0 has served from, from an old one that it has
  only opened, and a mistake there loses commands.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestDirectoriesThatWereMovedAfterARollbackCountAsOriginals` is expected to fail.
