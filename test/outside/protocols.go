package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// An asker sends one request to one process.
type asker func(ctx context.Context, address string, tenant, count uint64) answer

type answer struct {
	outcome outcome
	first   uint64
	route   []string // Whom to ask next, in turn.
	from    string
	err     error
}

var protocols = []struct {
	name string
	dial func(secure *tls.Config, timeout time.Duration) asker
}{{"http", askByHTTP}, {"grpc", askByGRPC}, {"stream", askByStream}}

// clientTLS returns nil if there are no certificates.
func clientTLS(dir string) *tls.Config {
	if dir == "" {
		return nil
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(dir, "ca.crt"))))
	own := must(tls.LoadX509KeyPair(filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")))
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}
}

func httpClient(secure *tls.Config, timeout time.Duration) (client *http.Client, scheme string) {
	scheme = "http://"
	if secure != nil {
		scheme = "https://"
	}
	return &http.Client{
		Timeout: timeout,
		Transport: &http.Transport{
			TLSClientConfig: secure, TLSHandshakeTimeout: timeout, DialContext: (&net.Dialer{Timeout: timeout}).DialContext, MaxIdleConnsPerHost: 16,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, scheme
}

// broken is the answer to an attempt whose connection failed.
func broken(ctx context.Context, err error) answer {
	if deadline, _ := ctx.Deadline(); ctx.Err() != nil || time.Until(deadline) < 10*time.Millisecond {
		return answer{outcome: silent, err: err}
	}
	return answer{outcome: refused, err: err}
}

func askByHTTP(secure *tls.Config, timeout time.Duration) asker {
	client, scheme := httpClient(secure, timeout)
	return func(ctx context.Context, address string, tenant, count uint64) answer {
		url := fmt.Sprintf("%s%s/v1/tenants/%d/timestamps?count=%d", scheme, address, tenant, count)
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, url, nil))
		headers, _ := metadata.FromOutgoingContext(ctx)
		maps.Copy(request.Header, headers)
		response, err := client.Do(request)
		if err != nil {
			return broken(ctx, err)
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return broken(ctx, err)
		}
		var got struct {
			First uint64 `json:",string"`
			Count uint64
		}
		location, _ := response.Location()
		a := answer{outcome: illegal, err: fmt.Errorf("%s: %s", response.Status, body)}
		switch code := response.StatusCode; {
		case code == 200 && json.Unmarshal(body, &got) == nil && got.Count == count:
			a.outcome, a.first = issued, got.First
		case code == 307 && location != nil:
			a.outcome, a.route = redirected, []string{location.Host}
		default:
			a.outcome = httpFailure(code)
		}
		return a
	}
}

func httpFailure(code int) outcome {
	return cmp.Or(map[int]outcome{403: rejected, 404: unknown, 503: refused}[code], illegal)
}

func dialGRPC(address string, secure *tls.Config) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if secure != nil {
		security = credentials.NewTLS(secure)
	}
	return must(grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithNoProxy()))
}

// A pool keeps one gRPC connection to each process. It gives up one that has failed or been silent, so that no
// back-off of gRPC's or TCP's is charged to the oracle.
type pool struct {
	secure  *tls.Config
	timeout time.Duration
	mu      sync.Mutex
	links   map[string]*link
}

type link struct {
	*grpc.ClientConn
	open    sync.Once
	opened  chan struct{} // Closed once stream is set, or has failed.
	failed  chan struct{}
	stream  tsov1.Oracle_ReserveStreamClient
	mu      sync.Mutex
	waiting []chan *tsov1.ReserveStreamResponse // By ID.
}

func (p *pool) asker(ask func(context.Context, *link, uint64, uint64) answer) asker {
	p.links = map[string]*link{}
	return func(ctx context.Context, address string, tenant, count uint64) answer {
		p.mu.Lock()
		if p.links[address] == nil {
			p.links[address] = &link{ClientConn: dialGRPC(address, p.secure), opened: make(chan struct{}), failed: make(chan struct{})}
		}
		l := p.links[address]
		p.mu.Unlock()
		a := ask(ctx, l, tenant, count)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.links[address] == l && (a.outcome == silent || a.err == errStreamEnded || l.GetState() != connectivity.Ready) {
			delete(p.links, address)
			time.AfterFunc(p.timeout, func() { l.Close() })
		}
		return a
	}
}

func askByGRPC(secure *tls.Config, timeout time.Duration) asker {
	return (&pool{secure: secure, timeout: timeout}).asker(func(ctx context.Context, l *link, tenant, count uint64) answer {
		got, err := tsov1.NewOracleClient(l).Reserve(ctx, &tsov1.ReserveRequest{Tenant: tenant, Count: uint32(count)})
		if err == nil && uint64(got.Count) == count {
			return answer{outcome: issued, first: got.First}
		}
		s := status.Convert(err)
		for _, detail := range s.Details() {
			if route, ok := detail.(*tsov1.Route); ok && s.Code() == codes.FailedPrecondition && len(route.Members) > 0 {
				return answer{outcome: redirected, route: route.Members[:1]}
			}
		}
		if err == nil {
			return answer{outcome: illegal, err: fmt.Errorf("%v", got)}
		}
		return grpcFailure(ctx, err)
	})
}

func grpcFailure(ctx context.Context, err error) answer {
	s := status.Convert(err)
	switch code := s.Code(); {
	case code == codes.Unavailable, code == codes.DeadlineExceeded, code == codes.Canceled:
		return broken(ctx, err)
	case code == codes.NotFound:
		return answer{outcome: unknown, err: err}
	case code == codes.PermissionDenied, code == codes.Unauthenticated:
		return answer{outcome: rejected, err: err}
	case strings.Contains(s.Message(), "another cluster"):
		return answer{outcome: wrongCluster, err: err}
	}
	return answer{outcome: illegal, err: err}
}

var errStreamEnded = errors.New("the stream ended")

func askByStream(secure *tls.Config, timeout time.Duration) asker {
	return (&pool{secure: secure, timeout: timeout}).asker(func(ctx context.Context, l *link, tenant, count uint64) answer {
		l.open.Do(func() { go l.receive(context.WithoutCancel(ctx)) })
		opened, responses := l.opened, make(chan *tsov1.ReserveStreamResponse, 1)
		for {
			select {
			case <-opened:
				opened = nil
				l.mu.Lock()
				l.stream.Send(&tsov1.ReserveStreamRequest{Tenant: tenant, Count: uint32(count), Id: uint64(len(l.waiting))})
				l.waiting = append(l.waiting, responses)
				l.mu.Unlock()
			case got := <-responses:
				known := map[tsov1.Verdict]outcome{
					tsov1.Verdict_VERDICT_ISSUED: issued, tsov1.Verdict_VERDICT_REDIRECTED: redirected, tsov1.Verdict_VERDICT_REFUSED: refused,
					tsov1.Verdict_VERDICT_UNKNOWN_TENANT: unknown, tsov1.Verdict_VERDICT_FORBIDDEN: rejected,
				}[got.Verdict]
				switch _, named := metadata.FromOutgoingContext(ctx); {
				case named && got.Verdict == tsov1.Verdict_VERDICT_WRONG_CLUSTER:
					known = refused
				case known == "":
					known = illegal
				case known == redirected && len(got.Route.GetMembers()) == 0: // "Ask the store."
					known = refused
				}
				return answer{outcome: known, first: got.First, route: got.Route.GetMembers(), err: errors.New(got.Verdict.String())}
			case <-l.failed:
				return answer{outcome: refused, err: errStreamEnded}
			case <-ctx.Done():
				return answer{outcome: silent, err: ctx.Err()}
			}
		}
	})
}

func (l *link) receive(ctx context.Context) {
	defer close(l.failed)
	stream, err := tsov1.NewOracleClient(l).ReserveStream(ctx)
	if err != nil {
		return
	}
	l.stream = stream
	close(l.opened)
	for got, err := l.stream.Recv(); err == nil; got, err = l.stream.Recv() {
		l.mu.Lock()
		select {
		case l.waiting[got.Id] <- got:
		default:
		}
		l.mu.Unlock()
	}
}
