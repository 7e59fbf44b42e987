package rig

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/stream"
)

// CertDir returns the directory in which the cluster's certificates are issued.
func (r *Rig) CertDir() string { return filepath.Dir(r.Credentials().Dir()) }

var Secure = cluster.Config{Secure: true, Lease: LongLease}

func LoadCredentials(dir string, err error) *trust.Credentials {
	return assert.Must(trust.Load(assert.Must(dir, err), slog.Default()))
}

func (r *Rig) Dial(options ...tso.Option) *tso.Client {
	return r.dialIn(Deadline(r.T, Patience), options)
}

// DialDormant returns a client that learns nothing between its calls.
func (r *Rig) DialDormant(options ...tso.Option) *tso.Client {
	return r.dialIn(dial.Dormant(Deadline(r.T, Patience)), options)
}

func (r *Rig) dialIn(ctx context.Context, options []tso.Option) *tso.Client {
	client, err := tso.Dial(dial.Unguarded(ctx), r.Store(), options...)
	r.Must(err)
	r.T.Cleanup(func() { client.Close() })
	return client
}

// TryHTTP returns the status of a request such as "GET /healthz", or 0 if there was none.
func TryHTTP(t *testing.T, as *trust.Credentials, address, call string, headers ...string) int {
	method, path, _ := strings.Cut(call, " ")
	request := assert.Must(http.NewRequestWithContext(Deadline(t, Patience), method, as.Scheme()+"://"+address+path, nil))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
		if name == "Host" {
			request.Host = value
		}
	}
	request.Close = true
	response, err := cluster.HTTPTransport(as, trust.Process).RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// TryGRPC makes a call of any kind with an empty message.
func TryGRPC(t *testing.T, as *trust.Credentials, address, method string) codes.Code {
	conn := assert.Must(stream.Connect(address, as, trust.Process))
	defer conn.Close()
	call, err := conn.NewStream(Deadline(t, Patience), &grpc.StreamDesc{ServerStreams: true}, method)
	if err == nil {
		call.SendMsg(new(emptypb.Empty)) // RecvMsg says why, if it fails.
		err = call.RecvMsg(new(emptypb.Empty))
	}
	return status.Code(err)
}
