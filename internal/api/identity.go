package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// maxAddressesAsked bounds the work of one GET /v1/cluster.
const maxAddressesAsked = 32

const otherCluster = "another cluster has this address; ask at another, or after a restore make a new client"

var errTwoClusters = status.Error(codes.InvalidArgument, "the request names two clusters")

// clusterNames returns the values with which an HTTP request names its cluster.
func clusterNames(r *http.Request) []string {
	return append(r.URL.Query()["cluster"], r.Header.Values(admin.ClusterKey)...)
}

// namedCluster returns the cluster that a call names in any of some values, or zero if they are all empty.
func namedCluster(values ...string) (cluster ids.ClusterID, _ error) {
	for _, value := range values {
		if value == "" {
			continue
		}
		named, err := ids.ParseCluster(value)
		if err != nil {
			return 0, status.Error(codes.InvalidArgument, err.Error())
		}
		if wire.Foreign(named, cluster) {
			return 0, errTwoClusters
		}
		cluster = named
	}
	return cluster, nil
}

// clusterOfCall returns the cluster that a gRPC call names, in a field or in its metadata. A load balancer can set the latter.
func clusterOfCall(ctx context.Context, field ids.ClusterID) (ids.ClusterID, error) {
	values := metadata.ValueFromIncomingContext(ctx, admin.ClusterKey)
	switch {
	case len(values) == 0:
		return field, nil
	case field != 0:
		values = append(values, field.Hex())
	}
	return namedCluster(values...)
}

// guardAdmin refuses an operator's unary call that is meant for another cluster. A stream checks for itself.
func guardAdmin(store Store) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		forBounds := store != nil && call.FullMethod == tsov1.Oracle_Bounds_FullMethodName
		if forBounds || strings.HasPrefix(call.FullMethod, "/ledgerline.tso.v1.Admin/") {
			if err := checkCluster(ctx, store); err != nil {
				return nil, err
			}
		}
		return handle(ctx, request)
	}
}

// checkCluster refuses a call that names another cluster: by its ID or, without one, by a list of addresses that this
// cluster has not all had. The call's trailer says what the caller needs to choose among clusters; see package identity.
func checkCluster(ctx context.Context, store Store) error {
	named, err := clusterOfCall(ctx, 0)
	addresses := metadata.ValueFromIncomingContext(ctx, admin.StoreKey)
	if err != nil || named == 0 && len(addresses) == 0 {
		return err
	}
	own, had := store.Identify(convert.Strings[ids.Address](addresses))
	trailer := metadata.MD{admin.ClusterKey: {own.Hex()}, admin.StoreKey: convert.Strings[string](had)}
	_ = grpc.SetTrailer(ctx, trailer) // It fails only if the call has ended.
	switch {
	case own == 0 && len(had) > 0 && 2*len(had) <= len(addresses):
		// An empty member has only its --peers to go by, which may be older than the caller's list, or know nothing of its aliases.
		return status.Error(codes.Unavailable, "it is of no cluster yet, and its --peers lack most of these addresses")
	case wire.Foreign(named, own):
		return status.Errorf(codes.Unavailable, "it belongs to cluster %s, not to %s", own.Hex(), named.Hex())
	case own != 0 && named == 0 && len(had) < len(addresses):
		return status.Errorf(codes.Unavailable, "it belongs to cluster %s, which has had only %d of these %d addresses; if that is the one, give --cluster",
			own.Hex(), len(had), len(addresses))
	}
	return nil
}

// serveCluster tells an HTTP caller which cluster this process belongs to, and which of some addresses that cluster has had.
func serveCluster(w http.ResponseWriter, r *http.Request, oracle Oracle) {
	addresses := r.URL.Query()["address"]
	if len(addresses) > maxAddressesAsked {
		writeError(w, http.StatusBadRequest, fmt.Sprintf("give at most %d addresses", maxAddressesAsked))
		return
	}
	var cluster ids.ClusterID
	had := []string{}
	for _, address := range slices.Concat(addresses, []string{""}) { // The last is nobody's, and asks only for the ID.
		replies := make(chan wire.Reply, 1)
		question := wire.Request{Cluster: identity.Name(ids.Address(address)), Tenant: 1, Count: 1, Mode: wire.Locate}
		oracle.Ask(question, func(reply wire.Reply) { replies <- reply })
		reply := <-replies
		if reply.Cluster == 0 {
			writeRetryable(w, "this process belongs to no cluster yet")
			return
		}
		cluster = reply.Cluster
		if reply.Reason == wire.Drill {
			writeRetryable(w, reply.Reason.String())
			return
		}
		if reply.Verdict != wire.WrongCluster {
			had = append(had, address)
		}
	}
	writeJSON(w, http.StatusOK, map[string]any{"cluster": cluster.Hex(), "had": had})
}
