# An operator's client went on with its old key

Date: 2027-01-10. Found by the test of clients and connectors (CN13), and by the test of the operator's tools.

- **How it showed.** A certificate was renewed, and its old key revoked 2 s later. `--manage` gave a final 403, and
  package `admin` gave `ErrRejected`, for about 2 s.
- **Cause.** A session keeps its connections for 5 s, and a call keeps them for as long as it runs.
- **Fix.** A session ends when the files have another key. A call that is rejected on connections from before a renewal
  goes on, under the same command ID, on new ones.
- **Cost.** Each call of `admin` under TLS verifies its own certificate once more.
- **Tests.** `TestAgentManagesWithItsRenewedCertificate`, `TestCommandOutlastsTheKeyWithWhichItBegan`.
