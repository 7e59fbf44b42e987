package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

const maxScrapes = 8

func routes(c Config, plain *plainCalls, closing <-chan struct{}) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/tenants/{id}/timestamps", func(w http.ResponseWriter, r *http.Request) {
		serveTimestamps(w, r, plain, c.Credentials != nil)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := c.Oracle.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.Handle(metricsRoute, promhttp.HandlerFor(c.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	if c.Page != nil {
		mux.Handle("GET /{$}", c.Page)
	}
	if c.Tickets != nil {
		ticketRoutes(mux, c.Tickets, closing)
	}
	return mux
}

func serveTimestamps(w http.ResponseWriter, r *http.Request, plain *plainCalls, secure bool) {
	// Only POST is allowed, because a cache that repeated the answer to a GET would repeat a timestamp.
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		writeError(w, http.StatusMethodNotAllowed, "timestamps are taken with POST")
		return
	}
	req, err := parseRequest(r)
	if err != nil {
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	reply, err := plain.reserve(r.Context(), req)
	if err != nil {
		// The context was cancelled, but a client that only half-closed the connection still reads the response.
		reply.Verdict = wire.Refused
	}
	switch reply.Verdict {
	case wire.Issued:
		writeJSON(w, http.StatusOK, struct {
			First uint64 `json:"first,string"`
			Count uint32 `json:"count"`
		}{uint64(reply.First), req.Count})
	case wire.Redirected:
		w.Header().Set("Location", location(secure, reply.Route.Members[0], req))
		writeError(w, http.StatusTemporaryRedirect, explain(req, reply))
	case wire.Forbidden:
		writeError(w, http.StatusForbidden, explain(req, reply))
	case wire.UnknownTenant:
		writeError(w, http.StatusNotFound, explain(req, reply))
	case wire.Malformed:
		writeError(w, http.StatusBadRequest, explain(req, reply))
	default:
		w.Header().Set("Retry-After", "1")
		writeError(w, http.StatusServiceUnavailable, explain(req, reply))
	}
}

func parseRequest(r *http.Request) (wire.Request, error) {
	query, queryErr := url.ParseQuery(r.URL.RawQuery)
	if !query.Has("count") {
		query.Set("count", "1")
	}
	tenant, tenantErr := strconv.ParseUint(r.PathValue("id"), 10, 64)
	count, countErr := strconv.ParseUint(query.Get("count"), 10, 32)
	if cmp.Or(queryErr, tenantErr, countErr) != nil {
		return wire.Request{}, errors.New(malformed)
	}
	return wire.Request{Tenant: ids.TenantID(tenant), Count: uint32(count)}, nil
}

// location returns the URL at which a server answers req.
func location(secure bool, server ids.Address, req wire.Request) string {
	scheme := "http"
	if secure {
		scheme = "https"
	}
	return fmt.Sprintf("%s://%s/v1/tenants/%d/timestamps?count=%d", scheme, server, req.Tenant, req.Count)
}

func writeError(w http.ResponseWriter, code int, message string) {
	writeJSON(w, code, map[string]string{"error": message})
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	json.NewEncoder(w).Encode(body) // Encoding fails only if the client has disconnected.
}
