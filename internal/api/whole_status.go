package api

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/tso/internal/api/listing"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// maxWholeTurn is how long one caller of the whole status can keep the next waiting. After that, only the charge to its
// connection limits the memory that it holds.
const maxWholeTurn = 2 * time.Second

// wholeStatus answers the calls of Status that name no part. The reply is one message, of up to hundreds of megabytes. So one is sent at a
// time, and all callers that were waiting when it was made get the same bytes.
//
// The message is encoded here, in small pieces. A handler's would be copied whole, and since Go cannot interrupt a copy,
// the garbage collector would stop the grants of leases until that was done.
type wholeStatus struct {
	turn    turns
	waiting atomic.Int32

	// Guarded by the turn.
	reply mem.BufferSlice
	began time.Time // When the reply began to be made.
}

// answerWholeStatus is an interceptor, because a handler can return only a message that is yet to be encoded.
func (s *adminService) answerWholeStatus(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	p, isStatus := request.(*tsov1.StatusRequest)
	if !isStatus || p.Part != nil {
		return handle(ctx, request)
	}
	queues := s.readers.queuesOf(ctx)
	if err := queues.short.take(ctx); err != nil {
		return nil, adminError(err)
	}
	err := s.confirm(ctx, p.LeaderOnly)
	queues.short.end()
	if err != nil {
		return nil, adminError(err)
	}
	reply, err := queues.whole.await(ctx, s.store.Status)
	return reply, adminError(err)
}

// await returns a reply that was made after the call. The caller's turn lasts until the reply has been written.
func (w *wholeStatus) await(ctx context.Context, status func() report.Status) (_ encodedReply, err error) {
	arrived := time.Now()
	w.waiting.Add(1)
	err = w.turn.take(ctx)
	others := w.waiting.Add(-1)
	if err != nil {
		return encodedReply{}, err
	}
	if w.reply == nil || !w.began.After(arrived) {
		w.reply, w.began = nil, time.Now()
		w.reply, err = encodeStatus(status())
	}
	reply := encodedReply{data: slices.Clone(w.reply), written: sync.OnceFunc(w.turn.end)}
	if others == 0 {
		w.reply = nil
	}
	time.AfterFunc(maxWholeTurn, reply.written)
	return reply, err
}

// encodeStatus returns the encoding of a StatusResponse.
func encodeStatus(status report.Status) (mem.BufferSlice, error) {
	l, text := listing.Of(status), new(pieces)
	if err := l.WriteJSON(text, l.Status, l.Groups); err != nil {
		return nil, err
	}
	field := new(tsov1.StatusResponse).ProtoReflect().Descriptor().Fields().ByName("json").Number()
	header := protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(text.Len()))
	return append(mem.BufferSlice{mem.SliceBuffer(header)}, text.BufferSlice...), nil
}

// pieces is a writer that keeps a copy of each write.
type pieces struct{ mem.BufferSlice }

func (p *pieces) Write(piece []byte) (int, error) {
	p.BufferSlice = append(p.BufferSlice, mem.SliceBuffer(slices.Clone(piece)))
	return len(piece), nil
}
