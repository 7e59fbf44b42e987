# A Helm chart, tested on a real control plane

Date: 2027-01-10

- **Problem.** The manifests had a fixed namespace, and no priority, storage class or choice of zones. A server
  requested one core where the sizing guide says four. On Kubernetes 1.34 every pod had an empty `TSO_ZONE`, and `tso
  status` said only "All is well". An apply after `kubectl scale` cut six servers to three. No test in CI had an API
  server.
- **Choice.** A chart, from which `generate.sh` makes the plain manifests. It looks up the size of each set. An init
  container asks for the node's zone.
- **Deciding figure.** The two tests with a real API server, scheduler and controller manager take 12 and 16 s. Under
  the race detector, on two cores shared with twelve busy loops, all six runs passed, in 34 to 78 s.

## Keeping the number of servers

| option | verdict |
|---|---|
| Leave `replicas` out | A new cluster would have one server. And a client-side apply that drops the field resets it to 1. |
| An autoscaler that only holds a minimum | It would work under every tool. But it has the same reset, and hides the number in an object that is meant for something else. Not built. |
| Always keep the live number | The value `servers.count` would then do nothing after the first install. |
| Keep it unless the value has changed | Chosen. An annotation has the value that was last applied. |

The default is null and not 3, because `helm upgrade --set image.tag=…` forgets earlier values. The store's set follows
the same rule, so an upgrade does not start a store that an operator has stopped. `helm template` and kustomize cannot
look, so there the number must be in the files. `helm rollback` renders nothing, and restores the old number.

## Learning the zone

| option | verdict |
|---|---|
| The pod's label | Kept, and it outranks the file. Kubernetes sets it by default only from 1.35. |
| A StatefulSet for each zone | No ClusterRole, but every pod's name, certificate and volume would change. |
| The server asks the API server | Each restart of the process could wait for it, and the process that faces clients would hold the token. |
| An init container with curl or kubectl | A second image that every start depends on. |
| An init container that runs `tso node-zone` | Chosen. It asks once in a pod's life, and gives up after 10 s. An image of 0.3.0 lacks it. |

A cluster with no zones at all gets a warning and still "All is well", because it may really lie in one place, and
scripts wait for those words. A running server without a zone beside processes that have one is a problem.

## cert-manager

`certManager.enabled` is off because it needs an Issuer; there is nothing to measure. `render.sh` stays for those
without Helm, so the pod's patch exists twice. A test has the API server expand both, and demands the same pods and the
same names in the certificates. cert-manager itself does not run in CI.

## The test

- The spread is tested with two zones first: two members must stay pending for that reason. With three zones from the
  start, the scheduler's own preference could give two to each, and the test would pass without the constraint.
- The test plays the kubelet for the init container, with the token of the pod's own account. With `get` taken from
  the role, it fails. Its first run failed because the controller manager publishes an empty `ca.crt` unless it has
  `--root-ca-file`.
- No wait is for a passing state, there is no election of leaders, and a server of Kubernetes that exits is started
  again.
