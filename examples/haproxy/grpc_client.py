#!/usr/bin/env python3
"""A generated gRPC client with no routing, for use behind a load balancer.

It prints a timestamp for each tenant that it reads, one to a line. ../README.md shows how to generate the stubs.
"""

import json
import sys

import grpc
from ledgerline.tso.v1 import oracle_pb2, oracle_pb2_grpc

# Without these, a channel can stay unusable for two minutes after a long partition has ended.
OPTIONS = [("grpc.keepalive_time_ms", 10000), ("grpc.keepalive_timeout_ms", 3000), ("grpc.max_reconnect_backoff_ms", 1000)]
# HAProxy cannot tell a gRPC refusal from an answer, so gRPC itself must repeat the call, which then goes to the next server.
RETRY = {"maxAttempts": 5, "initialBackoff": "0.05s", "maxBackoff": "0.5s", "backoffMultiplier": 2, "retryableStatusCodes": ["UNAVAILABLE"]}
OPTIONS.append(("grpc.service_config", json.dumps({"methodConfig": [{"name": [{"service": "ledgerline.tso.v1.Oracle"}], "retryPolicy": RETRY}]})))
# A server may die between a reply's headers and its trailers. Neither HAProxy nor gRPC repeats a call whose reply has begun.
CUT_SHORT = {grpc.StatusCode.UNKNOWN, grpc.StatusCode.INTERNAL, grpc.StatusCode.CANCELLED}

oracle = oracle_pb2_grpc.OracleStub(grpc.insecure_channel(sys.argv[1], OPTIONS))
cluster = 0  # Of the first answer. A server's address may pass to another cluster, which must then refuse.
for line in sys.stdin:
    request = oracle_pb2.ReserveRequest(tenant=int(line), count=1, cluster=cluster)
    try:
        answer = oracle.Reserve(request, timeout=10)
    except grpc.RpcError as error:
        if error.code() not in CUT_SHORT:
            raise
        answer = oracle.Reserve(request, timeout=10)
    cluster = answer.cluster
    print(answer.first, flush=True)
