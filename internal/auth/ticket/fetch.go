package ticket

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// The HTTP paths at which a store member gives tickets to clients, and secrets to processes.
const (
	TicketsPath = "/v1/tickets"
	SecretsPath = "/v1/secrets"
)

const (
	fetchTimeout  = 5 * time.Second
	maxFetchBytes = 64 << 10

	// minFetchInterval is the least time between two fetches of a member's secrets. A ticket that names an unknown
	// secret causes a fetch, so without this limit forged tickets could make a process flood the store.
	minFetchInterval = 250 * time.Millisecond
	// maxSyncInterval is shorter than a member's idle timeout, so that the connection stays open between fetches.
	maxSyncInterval = time.Minute
	// firstSecretDelay gives a restarted member time to learn the secrets in use before it would create a new one.
	firstSecretDelay = 100 * time.Millisecond
)

func fetch(ctx context.Context, via http.RoundTripper, member ids.Address, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+string(member)+path, nil)
	if err != nil {
		return err
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", member, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxFetchBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s", member, response.Status, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, answer)
}

// Sync fetches secrets from the given store members until ctx ends: periodically, and whenever a ticket names an
// unknown secret. On a store member, Sync also creates each new secret ahead of its use.
func (r *Keyring) Sync(ctx context.Context, credentials *trust.Credentials, members []ids.Address) {
	var followers sync.WaitGroup
	defer followers.Wait()
	var nudges []chan struct{}
	for _, member := range members {
		nudge := make(chan struct{}, 1)
		nudges = append(nudges, nudge)
		followers.Go(func() { r.follow(ctx, credentials, member, nudge) })
	}
	for due := time.After(firstSecretDelay); ; {
		select {
		case <-ctx.Done():
			return
		case <-due:
			if r.role == trust.Store {
				r.getOrCreateSecret(time.Now(), secretLives-1, credentials.Authorities())
			}
			due = time.After(r.syncInterval(time.Now()))
		case <-r.wanted:
		}
		for _, nudge := range nudges {
			signal(nudge)
		}
	}
}

// syncInterval returns the time until the next periodic fetch, which must be a small part of the time that a new
// secret has to spread. A server does not know the tickets' life, so the interval is inferred from the newest
// secret's expiry.
func (r *Keyring) syncInterval(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.secrets) == 0 {
		return minFetchInterval
	}
	return min(max(r.secrets[len(r.secrets)-1].Expires.Sub(now)/(8*secretLives), firstSecretDelay), maxSyncInterval)
}

// follow fetches one member's secrets at the start, and at every nudge.
func (r *Keyring) follow(ctx context.Context, credentials *trust.Credentials, member ids.Address, nudge <-chan struct{}) {
	via := credentials.Transport(trust.Store)
	defer via.CloseIdleConnections()
	var checked trust.Fingerprint // The authorities that the member's certificate was checked against.
	for {
		if trusted := credentials.Authorities(); trusted != checked {
			via.CloseIdleConnections()
			checked = trusted
		}
		var secrets []Secret
		// An error is not logged: if the member is down or refuses us, the link to the member logs that.
		if err := fetch(ctx, via, member, SecretsPath, &secrets); err == nil {
			if r.role == trust.Store {
				secrets = madeUnder(checked, secrets)
			}
			r.learn(time.Now(), secrets...)
		}
		if !await(ctx, time.After(minFetchInterval)) || !await(ctx, nudge) {
			return
		}
	}
}

// await reports whether an event came before ctx ended.
func await[T any](ctx context.Context, event <-chan T) bool {
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
