package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	// httpTimeout is for one request, and is what docs/api.md advises. A server may keep a request for longer, through a
	// failover; the client then asks again.
	httpTimeout = time.Second
	httpPause   = 100 * time.Millisecond
)

// newHTTPClient follows no redirect by itself, and keeps no connection that a cut could have broken.
func newHTTPClient(credentials *trust.Credentials) *http.Client {
	transport := cluster.HTTPTransport(credentials, trust.Process)
	transport.DisableKeepAlives = true
	return &http.Client{
		Timeout:       httpTimeout,
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// answer is any response to a request for a timestamp. Its status is 0 if there was none.
type answer struct {
	status   int
	location string

	First uint64 `json:"first,string"`
	Error string `json:"error"`
}

// dialHTTP asks as a script would: it starts at the store, and tries again after a refusal or silence.
func (c *clients) dialHTTP(context.Context) (bench.Client, error) {
	return oneShot(func(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
		for turn := rand.IntN(len(c.store())); ctx.Err() == nil; turn++ {
			store := c.store()
			switch a := c.follow(ctx, fmt.Sprintf("%s://%s/v1/tenants/%d/timestamps", c.credentials.Scheme(), store[turn%len(store)], tenant)); a.status {
			case http.StatusOK:
				return a.First, history.Issued, nil
			case http.StatusNotFound:
				return 0, history.Unknown, fmt.Errorf("HTTP 404: %s", a.Error)
			case 0, http.StatusServiceUnavailable:
				sleep(ctx, httpPause)
			default:
				return 0, history.Failed, fmt.Errorf("HTTP %d: %s", a.status, a.Error)
			}
		}
		return 0, history.GaveUp, ctx.Err()
	}), nil
}

// follow asks a store member, and then the server to which the member redirects. No server redirects again.
func (c *clients) follow(ctx context.Context, url string) answer {
	a := c.post(ctx, url)
	if a.status == http.StatusTemporaryRedirect {
		return c.post(ctx, a.location)
	}
	return a
}

func (c *clients) post(ctx context.Context, url string) answer {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return answer{status: http.StatusBadGateway, Error: fmt.Sprintf("redirected to %q: %v", url, err)}
	}
	response, err := c.http.Do(request)
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{}
	}
	a := answer{status: response.StatusCode, location: response.Header.Get("Location")}
	if err := json.Unmarshal(body, &a); err != nil {
		return answer{status: http.StatusBadGateway, Error: fmt.Sprintf("%s came with %q", response.Status, body)}
	}
	return a
}
