# A reused ID backdated a command in the events

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A command was refused, and succeeded 5 s later under the same ID. `tso events` showed it as done
  before the two commands that came between, and the refusal was gone.
- **Cause.** [A retry](hidden-command.md) kept the time and place of the first attempt's event.
- **Fix.** An attempt after a refusal gets an event of its own. An attempt after one that had to wait takes the place of
  that event at the end of the list, with the present time.
- **Cost.** The events no longer say when a command that waited was first tried. Such entries have another effect on
  the catalog's history, which needs no gate before the first release.
- **Test.** `TestAReusedIDBackdatesNoCommandInTheEvents`.
