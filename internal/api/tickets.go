package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
)

// ticketRoutes adds the routes that hand out tickets to clients and ticket secrets to servers. Tickets authenticate
// clients' datagrams. Any member answers, even one that is not proven or knows no leader.
func ticketRoutes(mux *http.ServeMux, keyring *ticket.Keyring, closing <-chan struct{}) {
	mux.HandleFunc("POST "+ticket.TicketsPath, func(w http.ResponseWriter, r *http.Request) {
		issued, err := keyring.Issue(time.Now(), identityOf(r.Context()))
		writeKeyringAnswer(w, issued, err)
	})
	mux.HandleFunc("POST "+ticket.SecretsPath, func(w http.ResponseWriter, r *http.Request) {
		version, _ := strconv.ParseUint(r.URL.Query().Get("version"), 10, 64) // Zero is no keyring's version.
		select {
		case <-keyring.ChangedSince(version):
			shared, err := keyring.Share(identityOf(r.Context()))
			writeKeyringAnswer(w, shared, err)
		case <-time.After(ticket.PollTime):
			w.WriteHeader(http.StatusNoContent)
		case <-closing:
			writeError(w, http.StatusServiceUnavailable, "this member is stopping")
		case <-r.Context().Done():
		}
	})
}

func writeKeyringAnswer(w http.ResponseWriter, answer any, err error) {
	if err != nil {
		// Not 403, even for a revoked certificate: the caller may have a new one, which it will show when it connects again.
		writeError(w, http.StatusServiceUnavailable, err.Error())
		return
	}
	writeJSON(w, http.StatusOK, answer)
}
