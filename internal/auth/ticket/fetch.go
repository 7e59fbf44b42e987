package ticket

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// The HTTP paths at which a store member gives tickets to clients, and secrets to processes.
const (
	TicketsPath = "/v1/tickets"
	// SecretsPath is a long poll. If ?version= names the member's Shared.Version, the member waits for a change, and
	// answers 204 if none comes within PollTime.
	SecretsPath = "/v1/secrets"
)

const (
	fetchTimeout = 5 * time.Second
	// PollTime leaves a fetch time for a handshake within fetchTimeout.
	PollTime      = fetchTimeout / 2
	maxFetchBytes = 1 << 20 // Room for ids.MaxRevokedKeys, several times over.

	// refetchPause separates failing fetches of secrets. A restart of the store can take this much longer.
	refetchPause = 250 * time.Millisecond
	// firstSecretDelay gives a restarted member time to learn the secrets in use before it would create a new one.
	firstSecretDelay = 100 * time.Millisecond
)

// fetch decodes a member's answer, if it has a body. It returns the HTTP status, or zero if there was no response.
func fetch(ctx context.Context, via http.RoundTripper, member ids.Address, path string, answer any) (status int, _ *tls.ConnectionState, _ error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+string(member)+path, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", member, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxFetchBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return response.StatusCode, nil, fmt.Errorf("%s: %s: %s", member, response.Status, bytes.TrimSpace(body))
	}
	return response.StatusCode, response.TLS, json.Unmarshal(body, answer)
}

// CreateSecrets makes a store member create each new secret ahead of its use, until ctx ends.
func (r *Keyring) CreateSecrets(ctx context.Context) {
	for pause := firstSecretDelay; sleep(ctx, pause); pause = r.life / 8 {
		r.mu.Lock()
		r.getOrCreateSecret(time.Now(), secretLives-1)
		r.mu.Unlock()
	}
}

// Follow learns one store member's secrets and revoked keys as soon as they change, until ctx ends.
func (r *Keyring) Follow(ctx context.Context, credentials *trust.Credentials, member ids.Address, log *slog.Logger) {
	via := credentials.Transport(trust.Store)
	via.LocalAddr = r.LocalAddr
	defer via.CloseIdleConnections()
	var version uint64
	for failing := false; ctx.Err() == nil; {
		var shared Shared
		var from trust.Identity
		status, state, err := fetch(ctx, via, member, fmt.Sprint(SecretsPath, "?version=", version), &shared)
		if err == nil {
			from, err = credentials.Dialed(*state)
		}
		if err == nil {
			r.learn(time.Now(), from, shared)
			version = shared.Version
		}
		if err == nil || status == http.StatusNoContent {
			r.shunned.Store(false)
			failing = false
			continue
		}
		// Other errors are not logged: if the member is down, the link to the member logs that.
		if status == http.StatusForbidden && !r.shunned.Swap(true) {
			log.Error("the store refuses this process's certificate; make a new one with `tso cert`, and replace the files", "reason", err)
		}
		via.CloseIdleConnections() // The next attempt must check the member's certificate afresh.
		if failing {               // The first failure may be only the closing of a connection whose certificate was replaced.
			sleep(ctx, refetchPause)
		}
		failing = true
	}
}

// sleep reports whether it slept for all of d before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
