# A reused ID hid a command from the events

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, `tso events` showed a refused command as done, and nothing of the command
  that had been carried out.
- **Cause.** A refused command leaves its ID free, but any later command with that ID was taken for its retry.
- **Fix.** A retry must also have the same words and the same operator's key, and its event must not be done.
- **Cost.** None.
- **Test.** `TestAReusedIDHidesNoCommandFromTheEvents`.
- **Attacked.** The words name only ten tenants. An independent check changed the eleventh, and the events named the
  tenant of the refused attempt. A retry must now have the same tenants and groups too, as far as an event keeps them:
  `TestAReusedIDHidesNoTenantFromTheEvents`.
