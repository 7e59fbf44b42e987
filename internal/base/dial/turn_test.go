package dial

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// In a process that other work keeps busy, each turn lasts as long as the run queue, and a crowd's last would come after minutes.
func TestDialGoesAheadThoughItsTurnNeverComes(t *testing.T) {
	for range cap(turns) {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	defer AwaitTurn(ctx)()
	if ctx.Err() != nil {
		t.Error("the dial waited for 10 s")
	}
}

// A crowd's own handshakes keep its turns from coming. If all its dials then went ahead, all would time out.
func TestCrowdWhoseTurnsDoNotComeHasFewHandshakesUnderWay(t *testing.T) {
	for range cap(turns) {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	ctx, cancel := context.WithTimeout(t.Context(), maxTurnWait+time.Second)
	defer cancel()
	var begun atomic.Int32
	var dials sync.WaitGroup
	for range 4 * maxOutOfTurn {
		dials.Go(func() {
			defer AwaitTurn(ctx)()
			if ctx.Err() == nil {
				begun.Add(1)
			}
			<-ctx.Done()
		})
	}
	dials.Wait()
	if begun.Load() > maxOutOfTurn {
		t.Errorf("%d handshakes were under way at once", begun.Load())
	}
}

func TestSecondHandshakeDoesNotStandBehindACrowdsFirstOnes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	crowd := int32(100 * maxOutOfTurn)
	var arrived, begun atomic.Int32
	var dials sync.WaitGroup
	for range cap(turns) {
		turns <- struct{}{}
	}
	for range crowd {
		dials.Go(func() {
			arrived.Add(1)
			defer AwaitFirstTurn(ctx)()
			begun.Add(1)
			<-ctx.Done()
		})
	}
	for arrived.Load() < crowd {
		time.Sleep(time.Millisecond)
	}
	for range cap(turns) {
		<-turns
	}
	AwaitTurn(ctx)()
	if ahead := begun.Load(); ahead > crowd/2 {
		t.Errorf("%d of %d first handshakes went before it", ahead, crowd)
	}
	cancel()
	dials.Wait()
}
