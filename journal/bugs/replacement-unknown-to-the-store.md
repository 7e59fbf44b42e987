# A replacement of a member undid a removal, or was left half done

Date: 2027-01-09. Found by independent tests of the store and of upgrades (ST3, ST6, UP1).

- **How it showed.** A late `member replace A E` undid `member remove E`. A leader of 0.1.0 removed `A` at once. Two
  replacements by one newcomer left three members. A repeat was refused in an odd store. An `add` outlived a `remove`.
- **Cause.** To the store a replacement was a removal with one more field, which no check compared and no entry kept.
  The command guessed its progress from the number of members, and each retry took a new basis.
- **Fix.** A replacement has an operation of its own, and a record in the membership (`reconfig/replacement.go`). The
  leader compares both addresses, and refuses a change that another has called off since its first attempt.
- **Cost.** Below version 4 only the leader's memory has the record, so after an election the operator must repeat the
  command. At version 2 it needs members of this release.
- **Test.** `internal/lab/sim/commands/members_test.go`, `TestReplacementIsSentInAFormThatNoLeaderMistakes`.
