package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Whoever answers a call may be a thief with a revoked member's key. So under TLS the client asks the other members which
// keys are revoked. One that is current and lacks the key clears it: either that member is honest, or the first is.
//
// A change, a backup or a leader's read counts only on the word of a member that is cleared. Operators need the status most when the
// store is broken, so an unconfirmed one is also taken if no other member is current. See Unvetted.

const (
	// vetTimeout is how long the other members have to answer. An answer that cannot do without them waits longer.
	vetTimeout, patientVetTimeout = time.Second, 10 * time.Second
	// maxVetters bounds the addresses that are asked, since a thief can name any number.
	maxVetters = 32
)

var (
	errAccused  = status.Error(codes.Unavailable, "it has answered, but another member says that its key is revoked")
	errUnbacked = status.Error(codes.Unavailable, "it says that it has succeeded, but no other member has confirmed that its key is not revoked")
)

// vet returns the error to put in place of an answer from a member, or nil if the answer can be believed.
func (c Client) vet(ctx context.Context, member string, from *peer.Peer, needsSecond bool) error {
	secured, isTLS := from.AuthInfo.(credentials.TLSInfo)
	if !isTLS {
		return nil
	}
	who, err := c.Credentials.Dialed(secured.State)
	if err != nil {
		return errAccused
	}
	if _, cleared := c.target.cleared.Load(who.Key); cleared {
		return nil
	}
	timeout := vetTimeout
	if needsSecond {
		timeout = patientVetTimeout
	}
	switch cleared, accused := c.askOthersAbout(ctx, member, who, timeout); {
	case cleared:
		c.target.cleared.Store(who.Key, nil)
	case accused:
		return errAccused
	case needsSecond:
		return errUnbacked
	}
	return nil
}

// Unvetted reports whether a Remembering client under TLS has had to go by one member's word, since no other has answered it.
func (c Client) Unvetted() bool { return c.Credentials != nil && !c.target.seconded.Load() }

// opinion is one member's list of revoked keys. It is empty if the member has given none.
type opinion struct {
	from string // The name in its certificate.
	*tsov1.Revocations
}

// askOthersAbout asks the members at the client's addresses, and those that they name, until one clears a key.
func (c Client) askOthersAbout(ctx context.Context, member string, who trust.Identity, timeout time.Duration) (cleared, accused bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	opinions := make(chan opinion, maxVetters)
	var asked []string
	ask := func(addresses ...string) {
		for _, address := range addresses {
			if len(asked) < maxVetters && !slices.Contains(asked, address) {
				asked = append(asked, address)
				asking.Go(func() { opinions <- c.opinionAt(ctx, address) })
			}
		}
	}
	ask(member)
	ask(convert.Strings[string](c.target.chooser.Addresses())...)
	for heard := 0; heard < len(asked); heard++ {
		o := <-opinions
		ask(o.GetMembers()...)
		switch {
		case o.from == "" || o.from == who.Name:
		case slices.ContainsFunc(o.GetKeys(), func(key uint64) bool {
			return ids.KeyID(key) == who.Key || slices.Contains(who.Issuers, ids.KeyID(key))
		}):
			accused = true
		default:
			c.target.seconded.Store(true)
			if o.GetCurrent() {
				return true, false
			}
		}
	}
	return false, accused
}

func (c Client) opinionAt(ctx context.Context, address string) opinion {
	conn, err := c.connect(address)
	if err != nil {
		return opinion{}
	}
	response, err := tsov1.NewAdminClient(conn).Revoked(ctx, &tsov1.RevokedRequest{})
	if err != nil {
		return opinion{}
	}
	who, err := c.Credentials.Dialed(conn.from.AuthInfo.(credentials.TLSInfo).State)
	if err != nil {
		return opinion{}
	}
	return opinion{who.Name, response.Revocations}
}
