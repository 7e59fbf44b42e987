package rig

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
	Status int // 0 if there was no answer; Error then says why.
	Header http.Header

	First uint64 `json:"first,string"`
	Count uint32 `json:"count"`
	Error string `json:"error"`
}

// Retryable reports whether a client may simply ask again.
func (a answer) Retryable() bool {
	return a.Status == 0 || a.Status == http.StatusServiceUnavailable && a.Header.Get("Retry-After") != ""
}

// overTLS is the key of a context's transport, in a secure cluster.
type overTLS struct{}

// PostOnce follows no redirect, so the answer is the addressed process's own.
func PostOnce(ctx context.Context, url string) answer {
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
	a := answer{Status: response.StatusCode, Header: response.Header}
	if err := json.NewDecoder(response.Body).Decode(&a); err != nil && a.Status == http.StatusOK {
		return answer{Error: err.Error()}
	}
	return a
}

// Post asks any of the addresses as `curl -L --retry` would,
// until it has a final answer or ctx ends.
func Post(ctx context.Context, tenant, query string, addresses ...string) answer {
	const tryTimeout, retryDelay = time.Second, 20 * time.Millisecond
	afresh := func() string { return TimestampsURL(addresses[rand.IntN(len(addresses))], tenant) + query }
	for url := afresh(); ; time.Sleep(retryDelay) {
		try, cancel := context.WithTimeout(ctx, tryTimeout)
		a := PostOnce(try, url)
		cancel()
		switch {
		case ctx.Err() != nil:
			return a
		case a.Status == http.StatusTemporaryRedirect:
			url = a.Header.Get("Location")
		case a.Retryable():
			url = afresh()
		default:
			return a
		}
	}
}

func TimestampsURL(address string, tenant any) string {
	return fmt.Sprintf("http://%s/v1/tenants/%v/timestamps", address, tenant)
}
