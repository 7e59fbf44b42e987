package api

import (
	"net/http"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
)

// ticketRoutes adds the routes that hand out tickets to clients and ticket secrets to servers. Tickets authenticate
// clients' datagrams. Any member answers, even one that is not proven or knows no leader.
func ticketRoutes(mux *http.ServeMux, keyring *ticket.Keyring, credentials *trust.Credentials) {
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
	handle(ticket.TicketsPath, func(to trust.Identity) any { return keyring.Issue(time.Now(), to) })
	handle(ticket.SecretsPath, func(to trust.Identity) any { return keyring.Share(time.Now(), to) })
}
