package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/cells"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// maxAnswerBytes is several times the largest answer of another cell.
const maxAnswerBytes = 2 << 20

// relayAfter is how long a call waits for the other cell's leader, before it asks a follower to pass it on too. Only the one link may be cut.
const relayAfter = 250 * time.Millisecond

// reply is a member's response to an Exchange, and who that member is.
type reply struct {
	*tsov1.ExchangeResponse
	from peer.Peer
}

// Exchange makes one cell's call to the leader of another.
func (c Client) Exchange(ctx context.Context, call *cells.Call) (*cells.Answer, error) {
	encoded, began := codec.Encode(call), time.Now()
	var relaying sync.Mutex // Through one follower at a time, since the leader may only be slow.
	response, err := hedgedCall(ctx, c, func(ctx context.Context, member services) (r reply, err error) {
		ask := func(relay bool) {
			request := &tsov1.ExchangeRequest{Call: encoded, Relay: relay}
			r.ExchangeResponse, err = member.Exchange(ctx, request, grpc.MaxCallRecvMsgSize(maxAnswerBytes), grpc.Peer(&r.from))
		}
		ask(false)
		if notLeader(status.Convert(err)).GetLeader() != "" && time.Since(began) > relayAfter && relaying.TryLock() {
			defer relaying.Unlock()
			ask(true)
		}
		return r, err
	})
	if err != nil {
		return nil, err
	}
	answer := new(cells.Answer)
	if err := codec.Decode(response.Answer, answer); err != nil {
		return nil, fmt.Errorf("its answer cannot be read: %w", err)
	}
	if secured, isTLS := response.from.AuthInfo.(credentials.TLSInfo); isTLS && len(response.Authority) > 0 {
		who, err := c.Credentials.Dialed(secured.State)
		if err != nil {
			return nil, err
		}
		answer.Authority, answer.Vouchers = response.Authority, append([]ids.KeyID{who.Key}, who.Issuers...)
	}
	if len(answer.Header) == 0 && answer.Problem != "" {
		return answer, nil
	}
	return answer, answer.Check()
}

// Relay passes another cell's call on to the client's own leader.
func (c Client) Relay(ctx context.Context, request *tsov1.ExchangeRequest) (*tsov1.ExchangeResponse, error) {
	return hedgedCall(ctx, c, func(ctx context.Context, member services) (*tsov1.ExchangeResponse, error) {
		return member.Exchange(ctx, request, grpc.MaxCallRecvMsgSize(maxAnswerBytes))
	})
}

// AwaitTransfer says how far some tenants have got toward a cell.
func (c Client) AwaitTransfer(ctx context.Context, request *tsov1.AwaitTransferRequest) (*tsov1.AwaitTransferResponse, error) {
	return hedgedCall(ctx, c, func(ctx context.Context, member services) (*tsov1.AwaitTransferResponse, error) {
		return member.AwaitTransfer(ctx, request, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
}
