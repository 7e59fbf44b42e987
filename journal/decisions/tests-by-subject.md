# Tests in folders by subject, and one meaning for each word

2027-01-08. `test/` had 110 files in one package and the simulator 105, some named `found`, `leftovers` and `misses`.
They are now in 16 and 12 folders, around `test/rig` and `sim/scene`.

A throwaway program on `go/types` did the move. A declaration that two subjects use went to the shared package, and was
exported. A method on the rig that one subject uses became a function there. No test's body was edited by hand.

**The cost** is that the simulator exports about 160 more names, since its scenarios had reached into it. It is test
equipment under `internal/`, so we took that over leaving them in one folder. Also, `go test ./...` now runs the rig's
packages side by side. With the old parallelism that started hundreds of clusters at once, and a fault test starved. Each
package now takes a sixteenth of the machine; the suite's queue is not affected.

**What went wrong.** Exporting can change which field a selector finds, and still compile. The type `clients` and its
field `load` both became `Load`, so `r.Load = nil` dropped the wrong one, and a test panicked. A new method also hid
`Cluster.NewAgent`.

| word | keeps | the other meanings became |
|---|---|---|
| revoke | a key | *dismiss*, for a server that the store replaces; *evict* is what a full pool does, and *depose* is for leaders |
| witness | a process that remembers a cluster | *referee*, a member that vouches to a client; `hearingTime`, a stopwatch |
| copy | the everyday word, and a hedged request | *clone*, for a machine's restored memory |
| allowance | the store's limit on quick dismissals | a tenant's *usage*, a stranger's *quota*, a timeout's *headroom* |

Five rate limiters were the same algorithm with different limits, and now share `base/rate.Bucket`. `x/time/rate` would
not do in the cores, since it has a lock and takes `time.Time`.
