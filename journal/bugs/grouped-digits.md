# IDs with grouped digits named other tenants

Date: 2027-01-10. Found by the test from other systems' reports (FE7).

- **How it showed.** `tso tenant delete 1,020 1,507` deleted tenants 1, 20 and 507, and exited 0.
- **Cause.** Arguments are split at commas, and a leading zero is allowed.
- **Fix.** Arguments that can be one number are refused: `1,507`, `12,34,567`, and `1 020`. Three flags are documented with commas, so they
  refuse only a group with a leading zero: `--tenants`, `--client` and `--advanced-to`. A BOM before the first ID is now taken off.
- **A wrong step.** The first fix looked for groups before it took the BOM off, so `1,507` in a file's first line got through. The test of the fixes
  found that (VO3). Both now see the same words.
- **Left.** `1 507` is two IDs, and nothing can tell otherwise. So is `1,507` in those three flags.
- **Cost.** A break: `101,102` as an argument needs a space. The help never showed that form.
- **Tests.** `TestAnIDWithGroupedDigitsNamesNoOtherTenants`, `TestAListThatTakesCommasRefusesOnlyWhatMustBeGroupedDigits`.
