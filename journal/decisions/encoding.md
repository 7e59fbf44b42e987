# Encoding off the request path

Date: 2027-01-04

- **Problem.** Log entries, snapshots and messages between processes need a format that can grow, and that survives
  hostile bytes.
- **Choice.** CBOR, which encodes the code's own structs. The public API uses protobuf.
- **Deciding figure.** None; reasoned.
- **Superseded in part.** Lease renewals and their answers now have [a fixed binary format](grants.md), because CBOR
  cost too much there.

---

- **Protobuf** is in the binary already. But generated types would put bare `uint64`s into the cores, where a
  revision and an epoch should not be confusable, or else need a second set of types and conversions.
- **By hand** is fastest, and is a few hundred lines that each need fuzzing.
- **CBOR** with integer keys encodes the cores' own structs, deterministically, with limits on every length.

We chose CBOR. It uses reflection, which is affordable at a few thousand messages a second. Deltas are encoded
once and sent as bytes, so a fleet that starts together costs one encoding of the view. The public API is
protobuf, since strangers read it.
