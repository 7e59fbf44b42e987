# A waiting replacement seemed to advise emptying the healthy old member

Date: 2027-01-10. Found by the third test of the operator's tools (YC3).

- **How it showed.** With the newcomer down, the message named only the old member, and said to start "that address" on an empty directory.
- **Cause.** The sentence was written for `tso member add`, whose subject is the newcomer.
- **Fix.** It names the newcomer. That costs nothing.
- **Tests.** `TestMemberThatCannotJoinSaysWhy`, and the replacement in `test/members/vacant_seat_test.go`.
