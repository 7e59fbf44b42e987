package api

import (
	"net/http"
	"time"

	"github.com/ledgerline/tso/internal/ticket"
)

// ticketRoutes hand out what clients' datagrams are sealed with. They need no leader and no proof.
func ticketRoutes(mux *http.ServeMux, ring *ticket.Ring) {
	mux.HandleFunc("POST "+ticket.GrantPath, func(w http.ResponseWriter, r *http.Request) {
		writeJSON(w, http.StatusOK, ring.Issue(time.Now(), identityOf(r.Context())))
	})
	mux.HandleFunc("POST "+ticket.SecretsPath, func(w http.ResponseWriter, r *http.Request) {
		writeJSON(w, http.StatusOK, ring.Share(time.Now(), identityOf(r.Context()).Role))
	})
}
