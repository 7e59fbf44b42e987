package api

import (
	"net/http"
)

// Route is an HTTP call that only one kind of process has. It returns a status, and a body that is sent as JSON.
// Under TLS it needs its roles in access.go, as any call does.
type Route func(*http.Request) (code int, body any)

func (route Route) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A change that its caller gave up while this process was paused could undo a later one.
	if refusedAsAbandoned(w, r) {
		return
	}
	if err := checkHeaders(r.Header); err != nil {
		writeFailure(w, err)
		return
	}
	ctx, cancel := outlastHalfClose(r.Context())
	defer cancel()
	code, body := route(r.WithContext(ctx))
	if code == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, code, body)
}
