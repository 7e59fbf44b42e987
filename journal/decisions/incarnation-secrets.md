# An incarnation proves itself with a secret

Date: 2027-01-09.

A closing ceiling rests on a primary's word, and [a thief with the server's key could give that
word](../bugs/false-closing-report.md). Only the last of these options was built. The others were rejected on paper.

| option | verdict |
|---|---|
| Carry the running ceiling of any group whose floor is ahead. | Such groups jump by seconds again. A group that greedy tenants took ahead has a low floor, and could still be sent back. |
| Poll a majority for what they have granted, as in a failover. | Each transfer takes another round trip. Members record only two values for a server, so one group's lead would pass to others. A real server that had not seen the seal would still serve on. |
| Put a secret in the registration, and keep it in the catalog. | It changes the log, so it would do nothing until an upgrade is finalized. |
| Make the incarnation's ID the hash of a secret. | Chosen. Nothing is stored, and no honest server waits for anything. |

The secret goes only to members, under keys that come from a TLS 1.3 handshake, so the server's own key does not reveal
it. A thief can still register an incarnation of its own and lie about that. But the floor covers all earlier issuers,
so the lie harms only clients that took values from the thief.

An ID has 63 free bits, so a search for one server's secret takes about 2⁶³ hashes, and is void once the server
registers again. A longer ID would change every stored and sent format.

A renewal has a fixed layout, and [a fallback between layouts had just caused a
bug](../bugs/jump-after-a-silent-member.md). So the secret is XORed into the field that it must protect, from cluster
version 4 on.
