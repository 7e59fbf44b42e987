# The Kubernetes guide's steps assumed that every pod is ready

**How it showed.** On a real control plane, with real processes for pods:

- Once the certificates had expired, no pod was ready, and the budget refused every eviction. The guide's loop never ended.
- With two servers down, `kubectl rollout restart` stopped the third. Calls waited 5.6 s.
- `kubectl apply -k` after `kubectl scale` cut six servers to three. By reading, `secret.sh 3 renew` would drop three keys too.

**Fix.** Neither set rolls by itself, and `restart.sh` replaces pods: unready ones first, and ready ones by eviction. It gives up
after two minutes without progress. The number of servers is in `kustomization.yaml` alone, and the scripts read it there.
After an expiry the script ended and service returned. With two members and two servers stopped, it left the rest alone. Through
that and a whole restart, the longest of 2,451 calls took 15 ms.

**Options that lost,** by reasoning.

- `unhealthyPodEvictionPolicy: AlwaysAllow` for members. Unready is not useless: with half of the disks full no member is ready,
  and all tenants live on their grants. A drain would end that. So the script deletes an unready member only if it has no process,
  a majority is ready, or no server may be serving. The cost is that a drain waits while two members are unready.
- No number of servers in any file. The first apply would give one server, and so would the next apply to an existing cluster.

The API server fills in `rollingUpdate` for a set that rolls, and allows none with `OnDelete`. So the manifest sets it to null.
That is enough for a plain apply to an existing cluster. A server-side apply is refused until the changelog's `kubectl patch`.

**Tests.** `TestRestartingPodsEndsAndStopsNoneThatTenantsNeed`, `TestApplyingTheManifestsStopsNoServer` and
`TestTheSecretsHaveAKeyForEveryServerAfterScaling`. No real kubelet has run any of it.
