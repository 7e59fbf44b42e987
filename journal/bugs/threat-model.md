# The threat model understated what a server's key can do

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** It said that a server can change only its own groups. In an independent check, a server took pinned
  groups from healthy primaries.
- **Cause.** A claim takes any group, because a client's last resort may be any server. The sentence was wrong, and not
  the code: such a key can give wrong timestamps anyway, until it is revoked.
- **Fix.** The document says so. Each item under "Not covered" now has its reason, or is a known issue.
- **Test.** None; nothing that runs has changed.
