# A slow link was borne after trouble that all had shared

Date: 2027-01-09. Found by the outside check (O271).

- **How it showed.** A primary on a slow link kept its groups for several seconds.
- **Cause.** For 10 s after shared trouble, any server's trouble was taken for the aftermath of an overload.
- **Fix.** That does not hold for a server that is steadily slow, and too quiet for load to be the cause. A busy one is
  still borne, since a full port looks the same. ([Later](../decisions/acting-sooner.md), its fallen rate told the two
  apart.)
- **Cost.** None is known.
- **Test.** `TestPrimaryOnASlowLinkIsReplacedPromptlyThoughOthersWereJustInTrouble`.
