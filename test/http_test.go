package test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// answer is the outcome of one HTTP request.
type answer struct {
	status int // 0 if there was no answer; Error then says why.
	header http.Header

	First uint64 `json:"first,string"`
	Count uint32 `json:"count"`
	Error string `json:"error"`
}

// retryable reports whether a client may simply ask again.
func (a answer) retryable() bool {
	return a.status == 0 || a.status == http.StatusServiceUnavailable && a.header.Get("Retry-After") != ""
}

// overTLS is the key of a context's transport, in a secure cluster.
type overTLS struct{}

// postOnce follows no redirect, so the answer is the addressed process's own.
func postOnce(ctx context.Context, url string) answer {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return answer{Error: err.Error()}
	}
	via := http.DefaultTransport
	if secured, ok := ctx.Value(overTLS{}).(http.RoundTripper); ok {
		via, request.URL.Scheme = secured, "https"
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return answer{Error: err.Error()}
	}
	defer response.Body.Close()
	a := answer{status: response.StatusCode, header: response.Header}
	if err := json.NewDecoder(response.Body).Decode(&a); err != nil && a.status == http.StatusOK {
		return answer{Error: err.Error()}
	}
	return a
}

// post asks any of the addresses as `curl -L --retry` would,
// until it has a final answer or ctx ends.
func post(ctx context.Context, tenant, query string, addresses ...string) answer {
	const tryTimeout, retryDelay = time.Second, 20 * time.Millisecond
	afresh := func() string { return timestampsURL(addresses[rand.IntN(len(addresses))], tenant) + query }
	for url := afresh(); ; time.Sleep(retryDelay) {
		try, cancel := context.WithTimeout(ctx, tryTimeout)
		a := postOnce(try, url)
		cancel()
		switch {
		case ctx.Err() != nil:
			return a
		case a.status == http.StatusTemporaryRedirect:
			url = a.header.Get("Location")
		case a.retryable():
			url = afresh()
		default:
			return a
		}
	}
}

func timestampsURL(address string, tenant any) string {
	return fmt.Sprintf("http://%s/v1/tenants/%v/timestamps", address, tenant)
}
