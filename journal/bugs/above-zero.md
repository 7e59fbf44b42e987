# `--above 0` was silently ignored

A lead of the tests of 0.4.0.

**How it showed.** `tso tenant create 500 --above 0` succeeded, though `--above 1` is refused because it would protect
nothing. A script whose lookup of the old oracle's value gave 0 thus made a tenant with no protection.

**Cause.** To the store, zero means that no value was given, so only the command can tell the two apart.

**Fix.** The command refuses it, unless it has `--force`. In `admin`, zero is still the absent option, as is usual in Go.

**Cost.** A script that passes 0 to mean "none" must leave the flag out.

**Test.** `TestCreateAboveZeroIsTakenForASlip`.
