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

// Where a store member hands out tickets to clients, and secrets to processes.
const (
	TicketsPath = "/v1/tickets"
	SecretsPath = "/v1/secrets"
)

const (
	fetchTimeout  = 5 * time.Second
	maxFetchBytes = 64 << 10

	// wantedGap keeps forged tickets from turning a process on the store.
	wantedGap = 250 * time.Millisecond
	// maxSyncInterval is below the time after which a member hangs up on an idle connection.
	maxSyncInterval = time.Minute
	// mintDelay lets a member that has restarted hear of the secrets in use, before it thinks of making one.
	mintDelay = 100 * time.Millisecond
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

// Sync keeps the ring filled from the store's members until ctx ends, and a member's ring turning.
func (r *Keyring) Sync(ctx context.Context, credentials *trust.Credentials, members []ids.Address) {
	var followers sync.WaitGroup
	defer followers.Wait()
	var nudges []chan struct{}
	for _, member := range members {
		nudge := make(chan struct{}, 1)
		nudges = append(nudges, nudge)
		followers.Go(func() { r.follow(ctx, credentials, member, nudge) })
	}
	for due := time.After(mintDelay); ; {
		select {
		case <-ctx.Done():
			return
		case <-due:
			if r.role == trust.Store {
				r.lasting(time.Now(), secretLives-1, credentials.Authorities())
			}
			due = time.After(r.syncInterval(time.Now()))
		case <-r.wanted:
		}
		for _, nudge := range nudges {
			signal(nudge)
		}
	}
}

// syncInterval is a small part of a secret's time to spread, which a server has to infer.
func (r *Keyring) syncInterval(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.secrets) == 0 {
		return wantedGap
	}
	return min(max(r.secrets[len(r.secrets)-1].Expires.Sub(now)/(8*secretLives), mintDelay), maxSyncInterval)
}

// follow fetches one member's secrets at the start, and at every nudge.
func (r *Keyring) follow(ctx context.Context, credentials *trust.Credentials, member ids.Address, nudge <-chan struct{}) {
	via := credentials.Transport(trust.Store)
	defer via.CloseIdleConnections()
	var checked trust.Fingerprint // The authorities that the member's certificate was checked against.
	for {
		if believed := credentials.Authorities(); believed != checked {
			via.CloseIdleConnections()
			checked = believed
		}
		var secrets []Secret
		if err := fetch(ctx, via, member, SecretsPath, &secrets); err == nil { // If it is down or refuses us, the peer link says so.
			if r.role == trust.Store {
				secrets = madeUnder(checked, secrets)
			}
			r.learn(time.Now(), secrets...)
		}
		if !await(ctx, time.After(wantedGap)) || !await(ctx, nudge) {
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
