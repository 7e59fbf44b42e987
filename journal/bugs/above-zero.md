# `--above 0` was silently ignored

A lead of the tests of 0.4.0.

**How it showed.** `tso tenant create 500 --above 0` succeeded, though `--above 1` is refused because it would protect
nothing. A script whose lookup of the old oracle's value gave 0 thus made a tenant with no protection.

**Cause.** To the store, zero means that no value was given, so only the command can tell the two apart.

**Fix.** The command says on standard error that the value protects nothing, and what to do. In `admin`, zero is still the
absent option, as is usual in Go.

**A wrong guess.** The first fix refused the value without `--force`. That failed `TestOneOfManyCreatesWinsATenantThoughLeadersDie`,
which passes 0 for "none", as the flag's help shows it. Users' scripts may do the same. Every timestamp does exceed 0, so no
answer was wrong, and that does not justify a break.

**Test.** `TestCreateAboveZeroSaysThatItProtectsNothing`.
