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

const (
	maxScrapes = 8

	// routeFormat is the format of the "route" query parameter in a redirect: the group, then the store's term and
	// revision at which the route was read.
	routeFormat = "%d.%d.%d"
)

func routes(c Config) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/tenants/{id}/timestamps", func(w http.ResponseWriter, r *http.Request) { serveTimestamps(w, r, c) })
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := c.Oracle.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(c.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	if c.Page != nil {
		mux.Handle("GET /{$}", c.Page)
	}
	if c.Tickets != nil {
		ticketRoutes(mux, c.Tickets, c.Credentials)
	}
	return mux
}

func serveTimestamps(w http.ResponseWriter, r *http.Request, c Config) {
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
	reply, err := ask(r.Context(), c.Oracle, req)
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
		redirect(w, c.Credentials != nil, req, reply)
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
	req := wire.Request{Tenant: ids.TenantID(tenant), Count: uint32(count)}
	if query.Has("route") {
		if _, err := fmt.Sscanf(query.Get("route"), routeFormat, &req.Group, &req.Seen.Term, &req.Seen.Revision); err != nil {
			return wire.Request{}, errors.New("the route is not one that a redirect gave; leave it out")
		}
	}
	return req, nil
}

// redirect answers 307 with the primary's URL, and lists the standbys in the body. The client needs the standbys
// because a primary that this client cannot reach may still keep its lease, and then only a standby can relay the
// request.
func redirect(w http.ResponseWriter, secure bool, req wire.Request, reply wire.Reply) {
	scheme := "http://"
	if secure {
		scheme = "https://"
	}
	standbys := []string{}
	for _, standby := range reply.Route.Members[1:] {
		standbys = append(standbys, scheme+location(standby, req, reply.Route)+"&quiet")
	}
	w.Header().Set("Location", scheme+location(reply.Route.Members[0], req, reply.Route))
	writeJSON(w, http.StatusTemporaryRedirect, map[string]any{"error": explain(req, reply), "standbys": standbys})
}

// location returns the URL, without a scheme, at which to ask member. That member decodes the URL with parseRequest.
func location(member ids.Address, req wire.Request, route wire.Route) string {
	return fmt.Sprintf("%s/v1/tenants/%d/timestamps?count=%d&route="+routeFormat,
		member, req.Tenant, req.Count, route.Group, route.Seen.Term, route.Seen.Revision)
}

func writeError(w http.ResponseWriter, code int, message string) {
	writeJSON(w, code, map[string]string{"error": message})
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false) // Leaves "&" unescaped, so that a URL can be copied from the body.
	encoder.Encode(body)         // Encoding fails only if the client has disconnected.
}
