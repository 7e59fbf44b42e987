# A starting member hears the others through a relay

Date: 2027-01-10

- **Problem.** Under TLS a starting member believes nobody until a majority has listed the revoked keys. Beside a lost zone
  and a cut link it heard one too few, and [all service stopped](../bugs/revoked-keys-take-no-detour.md).
- **Choice.** A member that it reaches copies bytes between it and the other, and the two run their usual handshake through that.
- **Deciding figure.** The longest wait after the restart fell from the length of the run, 25 s, to 2.8 s.

## Options

| option | verdict |
|---|---|
| Believe one member's copy of another's list. | That member may be the thief. [The model](../../spec/revoked.pml) fails without `majority`. |
| Signed lists with the starter's nonce. | Not built. It needs a new format, a way back along a one-way link, and the far member's upgrade. It would skip a program's own checks of certificates. |
| **A relayed handshake.** | The far member needs no change. The model already lets the thief decide who is heard, so it covers this. |

## What a thief gains

A stolen key used to be of no use without its address. A thief that has one member's address can now relay to itself, and
show other stolen keys. So a relayed list counts toward a majority, but never as said at one of the process's own addresses.
The rule that weighs addresses against several stolen keys is thus as it was, and so is its wait of 2 s, which is most of the
2.8 s. To count a list that two members relay would save that wait, and let two addresses with three keys win at once.

Lists are kept by path. Kept by address, a thief's relayed list would have replaced an honest member's direct one.

## No gate

A member of 0.4.0 refuses the handshake for a relay, and logs that. Nothing is stored, and no rule of the catalog changes.
