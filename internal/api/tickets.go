package api

import (
	"net/http"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
)

// ticketRoutes hand out what clients' datagrams are sealed with. They need no leader and no proof.
func ticketRoutes(mux *http.ServeMux, ring *ticket.Keyring, credentials *trust.Credentials) {
	handle := func(path string, answer func(to trust.Identity) any) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			who := identityOf(r.Context())
			if who.Authorities != credentials.Authorities() {
				w.Header().Set("Connection", "close")
				writeError(w, http.StatusServiceUnavailable, "the authorities have changed since this connection was made; connect again")
				return
			}
			writeJSON(w, http.StatusOK, answer(who))
		})
	}
	handle(ticket.GrantPath, func(to trust.Identity) any { return ring.Issue(time.Now(), to) })
	handle(ticket.SecretsPath, func(to trust.Identity) any { return ring.Share(time.Now(), to) })
}
