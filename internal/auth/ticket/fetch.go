package ticket

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
)

// The HTTP paths at which a store member gives tickets to clients, and secrets to processes.
const (
	TicketsPath = "/v1/tickets"
	// SecretsPath is a long poll. If ?version= names the member's Shared.Version, the member waits for a change, and
	// answers 204 if none comes within PollTime.
	SecretsPath = "/v1/secrets"
)

const (
	// PollTime leaves a member as long again to answer.
	PollTime      = dial.HandshakeTimeout / 2
	maxFetchBytes = 1 << 20 // Room for ids.MaxRevokedKeys, several times over.
)

// post makes one HTTP request on a connection to a member, and decodes the answer if there is one. It returns the HTTP
// status, or zero if there was no response.
func post(ctx context.Context, conn net.Conn, member, path string, answer any) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, dial.HandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// A write fails if the member has refused the certificate. The read then fails too, and says why.
	_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: 0\r\n\r\n", path, member)
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxFetchBytes)), nil)
	if err != nil {
		return 0, cmp.Or(ctx.Err(), err)
	}
	body, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusNoContent:
		return response.StatusCode, nil
	case err != nil || response.StatusCode != http.StatusOK:
		return response.StatusCode, fmt.Errorf("%s: %s: %s", member, response.Status, bytes.TrimSpace(body))
	}
	return response.StatusCode, json.Unmarshal(body, answer)
}

// Follow learns one store member's secrets and revoked keys as soon as they change, until ctx ends. connect returns a
// TLS connection to the member.
func (r *Keyring) Follow(ctx context.Context, credentials *trust.Credentials, connect func() (*tls.Conn, error), log *slog.Logger) {
	backoff := dial.Backoff{Max: dial.HedgeDelay} // A restart of the store can take this much longer.
	for ctx.Err() == nil {
		began, status := time.Now(), 0
		conn, err := connect()
		if err == nil {
			status, err = r.poll(ctx, credentials, conn)
			conn.Close()
		}
		// Other errors are not logged: if the member is down, the link to the member logs that.
		if status == http.StatusForbidden && !r.shunned.Swap(true) {
			log.Error("the store refuses this process's certificate; make a new one with `tso cert`, and replace the files", "reason", err)
		}
		dial.Sleep(ctx, backoff.Next(false)-time.Since(began))
	}
}

// poll repeats the long poll on one connection until it fails, and returns the results of that last post.
func (r *Keyring) poll(ctx context.Context, credentials *trust.Credentials, conn *tls.Conn) (status int, err error) {
	for version := uint64(0); ; r.shunned.Store(false) {
		var shared Shared
		status, err := post(ctx, conn, conn.RemoteAddr().String(), fmt.Sprint(SecretsPath, "?version=", version), &shared)
		if err != nil {
			return status, err
		}
		from, err := credentials.Dialed(conn.ConnectionState())
		if err != nil {
			return status, err
		}
		if status == http.StatusOK {
			r.learn(time.Now(), from, shared)
			version = shared.Version
		}
	}
}
