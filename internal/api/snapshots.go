package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/frame"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// NextAbove, Recent and Validate are the Go client's, so only an agent offers them. In gRPC each is a call of its own and not a
// field, which an earlier release would ignore.

// Snapshots makes a call of one of those three kinds, and waits for it. The answer is as for a frame on a connection that has named
// the cluster. The error says in words why its status is not frame.OK.
type Snapshots func(caller context.Context, cluster ids.ClusterID, call frame.Call) (frame.Answer, error)

var errNoAgent = status.Error(codes.Unimplemented,
	"this process is a server or a store member; ask `tso agent` for a timestamp above a value, a recent one, or a validation")

// finalVerdicts gives the verdict for each status that is explained as it is for any request.
var finalVerdicts = map[frame.Status]wire.Verdict{
	frame.OK: wire.Issued, frame.UnknownTenant: wire.UnknownTenant, frame.Forbidden: wire.Forbidden, frame.WrongCluster: wire.WrongCluster,
}

// snapshot makes a call for a request's tenant. Its error is a gRPC status. That a value is not safe is no error.
func (c *plainCalls) snapshot(ctx context.Context, req wire.Request, kind frame.Kind, argument uint64) (frame.Answer, error) {
	switch {
	case c.snapshots == nil:
		return frame.Answer{}, errNoAgent
	case req.Vet(0) != 0:
		return frame.Answer{}, errMalformed
	}
	answer, err := c.snapshots(ctx, req.Cluster, frame.Call{Kind: kind, Tenant: req.Tenant, Argument: argument})
	moved, _ := errors.AsType[*wire.MovedTo](err)
	switch verdict, final := finalVerdicts[answer.Status]; {
	case answer.Status == frame.Moved:
		return answer, errMoved(moved)
	case final:
		return answer, c.explain(req, wire.Reply{Verdict: verdict})
	case answer.Status != frame.Ahead:
		return answer, status.Errorf(codes.Unavailable, "%v; retry shortly", err)
	case kind == frame.Validate:
		return answer, nil
	}
	return answer, status.Error(codes.OutOfRange, err.Error())
}

// snapshotsService implements the gRPC service.
type snapshotsService struct {
	tsov1.UnimplementedSnapshotsServer
	plain *plainCalls
}

// tenantRequest is any of the three calls' messages.
type tenantRequest interface {
	GetTenant() uint64
	GetCluster() uint64
}

func (s snapshotsService) snapshot(ctx context.Context, p tenantRequest, kind frame.Kind, argument uint64) (frame.Answer, error) {
	cluster, err := clusterOfCall(ctx, ids.ClusterID(p.GetCluster()))
	if err != nil {
		return frame.Answer{}, err
	}
	return s.plain.snapshot(ctx, wire.Request{Cluster: cluster, Tenant: ids.TenantID(p.GetTenant()), Count: 1}, kind, argument)
}

func (s snapshotsService) NextAbove(ctx context.Context, p *tsov1.NextAboveRequest) (*tsov1.NextAboveResponse, error) {
	answer, err := s.snapshot(ctx, p, frame.NextAbove, p.Value)
	return &tsov1.NextAboveResponse{Timestamp: uint64(answer.First), Cluster: uint64(answer.Cluster)}, err
}

func (s snapshotsService) Recent(ctx context.Context, p *tsov1.RecentRequest) (*tsov1.RecentResponse, error) {
	answer, err := s.snapshot(ctx, p, frame.Recent, p.MaxAgeMs)
	return &tsov1.RecentResponse{Stale: uint64(answer.First), Cluster: uint64(answer.Cluster)}, err
}

func (s snapshotsService) Validate(ctx context.Context, p *tsov1.ValidateRequest) (*tsov1.ValidateResponse, error) {
	answer, err := s.snapshot(ctx, p, frame.Validate, p.Value)
	return &tsov1.ValidateResponse{Safe: answer.Status == frame.OK, Cluster: uint64(answer.Cluster)}, err
}

// reserveAbove is reserve for an HTTP request with the parameter above. A range takes a second call, which is above the first.
func (c *plainCalls) reserveAbove(ctx context.Context, req wire.Request, above string) (wire.Reply, error) {
	value, err := parseTimestamp("above", above)
	if err != nil {
		return wire.Reply{}, err
	}
	answer, err := c.snapshot(ctx, req, frame.NextAbove, value)
	if err == nil && req.Count > 1 {
		return c.reserve(ctx, req)
	}
	return wire.Reply{First: answer.First, Cluster: answer.Cluster}, err
}

func serveRecent(w http.ResponseWriter, r *http.Request, plain *plainCalls) {
	age, err := time.ParseDuration(r.URL.Query().Get("max_age"))
	if err != nil || age < 0 {
		writeError(w, http.StatusBadRequest, "max_age must be a length of time with its unit, such as 500ms or 5s")
		return
	}
	serveSnapshot(w, r, plain, frame.Recent, uint64(age.Milliseconds()), func(answer frame.Answer) (string, any) {
		return "stale", strconv.FormatUint(uint64(answer.First), 10)
	})
}

func serveValidate(w http.ResponseWriter, r *http.Request, plain *plainCalls) {
	value, err := parseTimestamp("value", r.URL.Query().Get("value"))
	if err != nil {
		writeFailure(w, err)
		return
	}
	serveSnapshot(w, r, plain, frame.Validate, value, func(answer frame.Answer) (string, any) { return "safe", answer.Status == frame.OK })
}

// serveSnapshot answers with the cluster, and with one more field.
func serveSnapshot(w http.ResponseWriter, r *http.Request, plain *plainCalls, kind frame.Kind, argument uint64, field func(frame.Answer) (string, any)) {
	ctx, cancel := outlastHalfClose(r.Context())
	defer cancel()
	var answer frame.Answer
	req, err := parseRequest(r)
	if err == nil {
		answer, err = plain.snapshot(ctx, req, kind, argument)
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	name, value := field(answer)
	writeJSON(w, http.StatusOK, map[string]any{name: value, "cluster": answer.Cluster.Hex()})
}

func parseTimestamp(parameter, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, status.Errorf(codes.InvalidArgument, "%s must be a timestamp in decimal digits, such as 471600000000000001, and not %.40q", parameter, text)
	}
	return value, nil
}
