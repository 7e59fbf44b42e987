# A link outlasts a return, a new authority and a cut

Date: 2027-01-10.

- **Problem.** A link was made once, and three ordinary events ended it, two of them in silence. Each has a file:
  [a return](../bugs/returned-cell-stays-fenced.md), [a new authority](../bugs/new-authority-cuts-links.md) and [a cut](../bugs/cut-between-cells-leaders.md).
- **Choice.** Each is mapped onto something that exists. A return is a restore from the cluster's own state. A new authority is the cell's word, which a
  revocation undoes. A relayed call is a repeated one.
- **Deciding figure.** 1,500 random schedules with three returns each left every tenant in one cell. The model needs both of its rules.

## Wrong guesses

- A return seemed to need only the fence lifted. A move that the old cluster had decided would then arrive, though the later one had sent that tenant elsewhere.
- A thief of a member's key could at first have named its own authority for good. The keys that vouch for a change are now kept.
- The relay first dialled from any address, which the test's proxies took for the cut link. So would a firewall. It dials from the member's own.

## Looked at, and left

| issue | why |
|---|---|
| AD4, AD5 | A caller may leave a silent cell out only if that can never have a tenant again. A retired cell can be added again, and a spare's old addresses can be reused. |
| VC9 | The taker could skip an offset that the heir's summary covers. But that counts only while the heir is silent or lost, and not once it is restored from before the arrival. |
| CE5 | A move to the faster cell could take the gain off again. Restores, and their models, rely on an offset never falling. |
| CE4 | It needs a round of all cells: see [the decision on pasts](pasts.md#what-is-left). |
