package admin

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/core/cells"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// maxAnswerBytes is several times the largest answer of another cell.
const maxAnswerBytes = 2 << 20

// Exchange makes one cell's call to the leader of another.
func (c Client) Exchange(ctx context.Context, call *cells.Call) (*cells.Answer, error) {
	request := &tsov1.ExchangeRequest{Call: codec.Encode(call)}
	response, err := hedgedCall(ctx, c, func(ctx context.Context, member services) (*tsov1.ExchangeResponse, error) {
		return member.Exchange(ctx, request, grpc.MaxCallRecvMsgSize(maxAnswerBytes))
	})
	if err != nil {
		return nil, err
	}
	answer := new(cells.Answer)
	if err := codec.Decode(response.Answer, answer); err != nil {
		return nil, fmt.Errorf("its answer cannot be read: %w", err)
	}
	if len(answer.Header) == 0 && answer.Problem != "" {
		return answer, nil
	}
	return answer, answer.Check()
}

// AwaitTransfer says how far some tenants have got toward a cell.
func (c Client) AwaitTransfer(ctx context.Context, request *tsov1.AwaitTransferRequest) (*tsov1.AwaitTransferResponse, error) {
	return hedgedCall(ctx, c, func(ctx context.Context, member services) (*tsov1.AwaitTransferResponse, error) {
		return member.AwaitTransfer(ctx, request, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
}
